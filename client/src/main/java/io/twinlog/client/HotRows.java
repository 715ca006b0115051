package io.twinlog.client;

import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Step;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The reads that a client's transactions have lately fought over, which are better made under locks from the start. Safe
 * on any thread. It keeps only hashes, so it may be wrong either way, and that costs only time.
 */
final class HotRows {
    private static final int SLOTS = 256;
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;

    /** The rows of a longer read are not told apart. */
    private static final int MOST_STEPS_APART = 16;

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

    /**
     * One hash for each step of a read, since one busy row may be read beside others that differ each time.
     *
     * @param place among its attempt's pieces. It tells most functions apart, so that one which only reads the row need not queue
     */
    static int[] hashes(Piece read, int place) {
        List<Step> steps = read.steps();
        long whole = mix(place, read.arguments(), 0, read.arguments().length);
        int[] hashes = new int[steps.size()];
        for (int i = 0; i < hashes.length; i++) {
            Step step = steps.get(i);
            boolean alone = hashes.length > 1 && hashes.length <= MOST_STEPS_APART && step instanceof Step.Row;
            long hash = alone ? place + ofKey((Step.Row) step, read.arguments(), whole) : whole;
            hash += step instanceof Step.OnTable onTable ? onTable.table().hashCode() : 0;
            hashes[i] = (int) ((hash * GOLDEN) >>> Integer.SIZE);
        }
        return hashes;
    }

    /** @param whole stands for a column that is computed, which any argument may decide */
    private static long ofKey(Step.Row step, byte[] arguments, long whole) {
        long hash = 0;
        for (Expression column : step.values().values()) {
            if (column instanceof Expression.Literal literal) {
                hash += literal.value().hashCode() * GOLDEN;
            } else if (column instanceof Expression.Argument argument) {
                hash += ofArgument(arguments, argument.index());
            } else {
                hash += whole;
            }
        }
        return hash;
    }

    private static long ofArgument(byte[] arguments, int index) {
        int at = 0;
        for (int passed = 0; passed < index && at < arguments.length; passed++) {
            at = Values.end(arguments, at);
        }
        return at < arguments.length ? mix(0, arguments, at, Values.end(arguments, at)) : 0;
    }

    private static long mix(long seed, byte[] bytes, int from, int to) {
        long hash = seed * GOLDEN;
        for (int at = from; at < to; at++) {
            hash = (hash + bytes[at]) * GOLDEN;
        }
        return hash;
    }
}
