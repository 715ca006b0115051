package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a message as a series of buffers, so that a large payload goes to every follower without being copied here. */
final class PartsWriter {
    /** Low enough for the usual disk commit, which would otherwise be copied on the loop once for each follower. */
    private static final int WORTH_A_PART_BYTES = 192;

    private final ByteSink sink = new ByteSink();
    private final List<ByteBuffer> parts = new ArrayList<>(2);
    private int partStart;

    ByteSink sink() {
        return sink;
    }

    /** Read back by {@link ByteSource#readOptionalBytes}. */
    void writeOptionalBytes(byte @Nullable [] bytes) {
        writeOptionalBuffer(bytes == null ? null : ByteBuffer.wrap(bytes));
    }

    void writeOptionalBuffer(@Nullable ByteBuffer bytes) {
        sink.writeVarLong(bytes == null ? 0 : bytes.remaining() + 1L);
        if (bytes != null && bytes.remaining() < WORTH_A_PART_BYTES) {
            sink.writeBuffer(bytes);
        } else if (bytes != null) {
            endPart();
            parts.add(bytes);
        }
    }

    List<ByteBuffer> finish() {
        endPart();
        return parts;
    }

    private void endPart() {
        if (sink.size() > partStart) {
            parts.add(ByteBuffer.wrap(sink.array(), partStart, sink.size() - partStart));
            partStart = sink.size();
        }
    }
}
