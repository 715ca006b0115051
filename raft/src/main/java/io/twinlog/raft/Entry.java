package io.twinlog.raft;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log entry. It holds the caller's payload, or a configuration, or neither (the first entry of a leader).
 *
 * @param payload many share it, so nobody may move its position. The host may reuse its bytes once the log has dropped it.
 */
public record Entry(
        long index,
        long term,
        @Nullable ByteBuffer payload,
        @Nullable Configuration configuration) {
    /** Charged for every entry, so that limits in bytes also bound the number of small entries. */
    private static final int OVERHEAD_BYTES = 64;

    public Position position() {
        return new Position(index, term);
    }

    public int sizeInBytes() {
        return OVERHEAD_BYTES + (payload == null ? 0 : payload.remaining());
    }

    public static long sizeInBytes(List<Entry> entries) {
        long bytes = 0;
        for (Entry entry : entries) {
            bytes += entry.sizeInBytes();
        }
        return bytes;
    }
}
