package io.twinlog.node.activity;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A node's latest slow calls. Those of tens of milliseconds, of hundreds and of more are kept apart, so that the many do not push out
 * the worst, and each second has only a few places for one caller. Any thread may use it.
 */
public final class SlowCalls {
    public static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    static final int KEPT_OF_A_MAGNITUDE = 128;
    static final int OF_A_SECOND = 8;
    private static final int OF_A_CREDENTIAL = 4;
    private static final long SECOND_MILLIS = 1000;

    private final List<ArrayDeque<SlowCall>> byMagnitude =
            Stream.generate(ArrayDeque<SlowCall>::new).limit(3).toList();

    public synchronized void add(SlowCall call) {
        ArrayDeque<SlowCall> kept =
                byMagnitude.get(call.nanos() < 10 * SLOW_NANOS ? 0 : call.nanos() < 100 * SLOW_NANOS ? 1 : 2);
        int all = 0;
        int own = 0;
        for (SlowCall other : kept.reversed()) {
            if (other.endedMillis() / SECOND_MILLIS != call.endedMillis() / SECOND_MILLIS) {
                break;
            }
            boolean isOwn = other.origin().credential().equals(call.origin().credential());
            own += isOwn ? 1 : 0;
            if (++all == OF_A_SECOND || own == OF_A_CREDENTIAL || (isOwn && isLike(other, call))) {
                return;
            }
        }
        if (kept.size() == KEPT_OF_A_MAGNITUDE) {
            kept.removeFirst();
        }
        kept.addLast(call);
    }

    private static boolean isLike(SlowCall earlier, SlowCall call) {
        return earlier.outline().program().equals(call.outline().program())
                && earlier.outcome().equals(call.outcome())
                && call.nanos() < 2 * earlier.nanos();
    }

    public synchronized List<SlowCall> all() {
        return byMagnitude.stream().flatMap(ArrayDeque::stream).toList();
    }
}
