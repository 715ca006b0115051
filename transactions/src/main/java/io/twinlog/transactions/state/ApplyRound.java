package io.twinlog.transactions.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Committed entries that are applied together, and become visible together. */
final class ApplyRound {
    /** An image costs about as much as so many bytes of entry. */
    private static final int WORK_PER_IMAGE = 64;
    /** The rows that a round replaces lie on the heap until it is over. */
    private static final long MOST_OLD_BYTES = 8 << 20;

    /** @param source its number among the sources of the round's images */
    record Entry(
            long index,
            ByteBuffer bytes,
            long lastPosition,
            long publishedDiskIndex,
            int source,
            int firstImage,
            int endImage) {}

    record Publish(long position, long diskIndex, @Nullable SchemaChange schemaChange, Writes writes) {}

    final RowImages images;
    final List<Entry> entries = new ArrayList<>();
    final List<Publish> publishes = new ArrayList<>();
    /** When its first entry came. */
    final long sinceNanos;

    /** The mark that ends its last entry. The tables must be seen exactly there. */
    byte @Nullable [] mark;

    /** Then no reader or failover waits for it, and the loop does better to receive the next parts. */
    boolean hasCopiedRows;

    private long bytes;

    ApplyRound(RowImages images, long sinceNanos) {
        this.images = images;
        this.sinceNanos = sinceNanos;
    }

    int addSource(byte[] array, int usedBytes) {
        bytes += usedBytes;
        return images.addSource(array);
    }

    long work() {
        return bytes + (long) WORK_PER_IMAGE * images.count();
    }

    boolean isFull(long mostWork) {
        return mark != null || work() >= mostWork || images.mostOldBytes() >= MOST_OLD_BYTES;
    }
}
