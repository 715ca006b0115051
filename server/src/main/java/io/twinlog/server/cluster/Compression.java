package io.twinlog.server.cluster;

import io.twinlog.raft.Entry;
import io.twinlog.raft.Message;
import java.util.IdentityHashMap;
import java.util.function.UnaryOperator;
import net.jpountz.lz4.LZ4CompressorWithLength;
import net.jpountz.lz4.LZ4DecompressorWithLength;
import net.jpountz.lz4.LZ4Factory;

/** Compresses the payloads of appends, once for all followers. */
final class Compression {
    private static final int REMEMBERED = 256;

    private final LZ4CompressorWithLength compressor =
            new LZ4CompressorWithLength(LZ4Factory.nativeInstance().fastCompressor());
    private final LZ4DecompressorWithLength decompressor =
            new LZ4DecompressorWithLength(LZ4Factory.nativeInstance().safeDecompressor());
    private final IdentityHashMap<byte[], byte[]> recent = new IdentityHashMap<>();

    Message pack(Message message) {
        if (recent.size() > REMEMBERED) {
            recent.clear();
        }
        return withPayloads(message, payload -> recent.computeIfAbsent(payload, compressor::compress));
    }

    Message unpack(Message message) {
        return withPayloads(message, decompressor::decompress);
    }

    private static Message withPayloads(Message message, UnaryOperator<byte[]> change) {
        if (!(message instanceof Message.Append append)) {
            return message;
        }
        return new Message.Append(
                append.term(),
                append.attempt(),
                append.previous(),
                append.entries().stream()
                        .map(entry -> entry.payload() == null
                                ? entry
                                : new Entry(entry.index(), entry.term(), change.apply(entry.payload()), null))
                        .toList(),
                append.commit());
    }
}
