package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a message as a series of arrays, so that a large payload goes to every follower without being copied here. */
final class PartsWriter {
    /** Low enough for the usual disk commit, which would otherwise be copied on the loop once for each follower. */
    private static final int WORTH_A_PART_BYTES = 192;

    private final ByteSink sink = new ByteSink();
    private final List<byte[]> parts = new ArrayList<>(4);

    ByteSink sink() {
        return sink;
    }

    /** Read back by {@link ByteSource#readOptionalBytes}. */
    void writeOptionalBytes(byte @Nullable [] bytes) {
        if (bytes == null || bytes.length < WORTH_A_PART_BYTES) {
            sink.writeOptionalBytes(bytes);
        } else {
            sink.writeVarLong(bytes.length + 1L);
            endPart();
            parts.add(bytes);
        }
    }

    byte[][] finish() {
        endPart();
        return parts.toArray(byte[][]::new);
    }

    private void endPart() {
        if (sink.size() > 0) {
            parts.add(sink.toByteArray());
            sink.truncate(0);
        }
    }
}
