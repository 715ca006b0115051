package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** A message's length, and then the message as one block of LZ4. */
final class Compression {
    /** A smaller message has too little that repeats. */
    static final int LEAST_BYTES = 1 << 10;

    /** A larger one would hold up the loop. */
    static final int MOST_BYTES = 2 << 20;

    private static final LZ4Compressor COMPRESSOR = LZ4Factory.safeInstance().fastCompressor();
    private static final LZ4SafeDecompressor EXPANDER =
            LZ4Factory.safeInstance().safeDecompressor();

    private Compression() {}

    static void write(byte[] message, ByteSink out) {
        out.writeVarLong(message.length).writeBytes(COMPRESSOR.compress(message));
    }

    static byte[] read(ByteSource in) {
        int length = in.readVarInt();
        if (length < LEAST_BYTES || length > MOST_BYTES) {
            throw new MalformedException("a compressed message of " + length + " bytes");
        }
        byte[] message = new byte[length];
        try {
            if (EXPANDER.decompress(in.readBytes(), message) != length) {
                throw new MalformedException("a compressed message is shorter than it says");
            }
        } catch (LZ4Exception damaged) {
            throw new MalformedException("a compressed message is damaged: " + damaged.getMessage());
        }
        return message;
    }
}
