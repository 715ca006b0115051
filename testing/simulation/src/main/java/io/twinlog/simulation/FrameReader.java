package io.twinlog.simulation;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.wire.Wire;
import java.util.function.Consumer;

/** Cuts a stream of bytes, which arrives in any pieces, into frames. */
final class FrameReader {
    private static final int KEPT_BYTES = 4 << 10;

    private final ByteSink buffer = new ByteSink();
    private final int limit;
    private int preamble;

    /** @param preamble how many bytes come before the first frame */
    FrameReader(int preamble, int limit) {
        this.preamble = preamble;
        this.limit = limit;
    }

    void add(byte[] bytes, Consumer<ByteSource> frames) {
        ByteSource in = new ByteSource(buffer.writeRaw(bytes).toByteArray());
        int skipped = Math.min(preamble, in.remaining());
        in.skip(skipped);
        preamble -= skipped;
        int used = in.position();
        while (in.remaining() >= Wire.LENGTH_BYTES) {
            int length = Wire.checkFrameLength(in.readInt(), limit);
            if (in.remaining() < length) {
                break;
            }
            frames.accept(in.readSlice(length));
            used = in.position();
        }
        buffer.clear(KEPT_BYTES);
        buffer.writeRaw(in.array(), used, in.array().length - used);
    }
}
