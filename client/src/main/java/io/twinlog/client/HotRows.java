package io.twinlog.client;

import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.program.Step;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The reads that a client's transactions have lately fought over, which are better made under locks from the start. Safe
 * on any thread. It keeps only hashes, so it may be wrong either way, and that costs only time.
 */
final class HotRows {
    private static final int SLOTS = 256;
    private static final long REMEMBERED_NANOS = 1000 * Timing.MS;

    private static final long FUTILE_NANOS = 5000 * Timing.MS;

    private record Mark(int hash, boolean hot, long untilNanos) {}

    private final AtomicReferenceArray<@Nullable Mark> marks = new AtomicReferenceArray<>(SLOTS);

    void add(int hash, Timing timing) {
        marks.set(Math.floorMod(hash, SLOTS), new Mark(hash, true, timing.now() + REMEMBERED_NANOS));
    }

    /** A function queued for the row, and then wrote nothing. Like a compare-and-set, it may give up whenever the row has changed. */
    void markFutile(int hash, Timing timing) {
        marks.set(Math.floorMod(hash, SLOTS), new Mark(hash, false, timing.now() + FUTILE_NANOS));
    }

    boolean contains(int hash, Timing timing) {
        return isMarked(hash, true, timing);
    }

    boolean isFutile(int hash, Timing timing) {
        return isMarked(hash, false, timing);
    }

    private boolean isMarked(int hash, boolean hot, Timing timing) {
        Mark mark = marks.get(Math.floorMod(hash, SLOTS));
        return mark != null && mark.hash == hash && mark.hot == hot && timing.now() < mark.untilNanos;
    }

    /** A read's place among its attempt's pieces tells most functions apart, so that one which only reads the row need not queue. */
    static int hash(Piece read, int place) {
        boolean onTable = !read.steps().isEmpty() && read.steps().get(0) instanceof Step.OnTable;
        long hash = onTable ? ((Step.OnTable) read.steps().get(0)).table().hashCode() : 0;
        hash = 31 * hash + place;
        for (byte next : read.arguments()) {
            hash = (hash + next) * 0x9E3779B97F4A7C15L;
        }
        return (int) (hash >>> Integer.SIZE);
    }
}
