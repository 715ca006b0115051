package io.twinlog.node.sessions;

import io.twinlog.node.activity.Activity;
import io.twinlog.node.activity.Sample;
import io.twinlog.node.activity.SlowCall;
import io.twinlog.node.activity.SlowCalls;
import io.twinlog.ports.Clock;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.transactions.execute.CallFrame;
import io.twinlog.transactions.execute.RunOutline;
import io.twinlog.transactions.locks.Origin;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Picks the few of a worker's calls that an operator will see: a random sample, and those that are late or heavy. It follows them to
 * their answers. Any other call costs it some sums and comparisons. Nothing here changes what a call does.
 */
final class Tracer {
    static final String OK = "ok";
    static final String ABANDONED = "abandoned";

    private static final String ITS_TURN = "its turn";
    private static final String DISK_LOG = new Wait.DiskLog().describe();
    private static final RunOutline OF_AN_OPERATION = new RunOutline("(schema or upkeep)", List.of());

    /** A call that is this late at its run may well be slow by its commit. */
    private static final long LATE_NANOS = SlowCalls.SLOW_NANOS / 2;

    /** So much work takes a good part of a millisecond, so the trace adds little. */
    private static final long HEAVY_WORK = 5_000;

    // When all calls are late, few are traced: these bound the rate for a worker, and for a session.
    private static final long NANOS_PER_TRACE = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long BURST_NANOS = 32 * NANOS_PER_TRACE;
    private static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The gap is drawn anew this often, or one from a time of load would outlast it. */
    private static final long REDRAW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** One call that is followed. Once it has left its call, any one thread may end it. */
    final class Trace {
        private final Origin origin;
        private final long arrivedNanos;
        private final Map<String, Long> spent = new LinkedHashMap<>();
        private RunOutline outline = RunOutline.NONE;
        private long work;
        private long leftNanos;
        private @Nullable Origin blocker;

        private Trace(Call call) {
            origin = call.session.traffic.origin;
            arrivedNanos = call.times.arrivedNanos;
        }

        /** @param awaited what it has waited for since it left its call */
        void end(String awaited, String outcome) {
            long now = clock.nowNanos();
            long nanos = now - arrivedNanos;
            if (nanos >= SlowCalls.SLOW_NANOS) {
                spent.merge(awaited, now - leftNanos, Long::sum);
                long known = spent.values().stream().mapToLong(Long::longValue).sum();
                spent.merge(ITS_TURN, Math.max(0, nanos - known), Long::sum);
                activity.slowCalls.add(
                        new SlowCall(clock.wallMillis(), nanos, origin, outline, work, spent, blocker, outcome));
            }
        }
    }

    private final Clock clock;
    private final Activity activity;
    private final SplittableRandom random;
    private double meanGap;
    private long workLeft;
    private long redrawAtNanos = Long.MIN_VALUE;
    private long nextTraceNanos = Long.MIN_VALUE;

    Tracer(int worker, WorkerGroup place) {
        clock = place.clock;
        activity = place.activity;
        random = new SplittableRandom(worker);
    }

    /**
     * Call it after each run that was not undone for a latch, before another frame runs.
     *
     * @param beganNanos the time shortly before the run
     */
    void onRun(Call call, CallFrame frame, long work, long beganNanos) {
        CallTimes times = call.times;
        count(call.session.traffic, !times.hasRun, work, beganNanos);
        if (workLeft <= 0
                || beganNanos >= redrawAtNanos
                || work >= HEAVY_WORK
                || times.trace != null
                || takesAsLate(call, beganNanos)) {
            look(call, frame, work, beganNanos);
        }
        times.hasRun = true;
        times.metLock = false;
    }

    /** For the first run of a call that has no trace. Returns false, having counted nothing, if it needs {@link #onRun}. */
    boolean skips(Traffic traffic, long arrivedNanos, long work, long beganNanos) {
        boolean skips = work < Math.min(workLeft, HEAVY_WORK)
                && beganNanos < redrawAtNanos
                && !isWantedAsLate(traffic, beganNanos - arrivedNanos, beganNanos);
        if (skips) {
            count(traffic, true, work, beganNanos);
        }
        return skips;
    }

    private void count(Traffic traffic, boolean isFirstRun, long work, long beganNanos) {
        traffic.calls += isFirstRun ? 1 : 0;
        traffic.work += work;
        traffic.lastCallNanos = beganNanos;
        workLeft -= work;
    }

    private boolean isWantedAsLate(Traffic traffic, long lateness, long nowNanos) {
        return lateness >= LATE_NANOS
                && nowNanos >= nextTraceNanos
                && (nowNanos >= traffic.quietUntilNanos || lateness >= 2 * traffic.lastLatenessNanos);
    }

    /** Begins a trace if the call is late, and there have not been too many. */
    private boolean takesAsLate(Call call, long nowNanos) {
        long lateness = nowNanos - call.times.arrivedNanos;
        Traffic traffic = call.session.traffic;
        if (!isWantedAsLate(traffic, lateness, nowNanos)) {
            return false;
        }
        nextTraceNanos = Math.max(nextTraceNanos, nowNanos - BURST_NANOS) + NANOS_PER_TRACE;
        traffic.quietUntilNanos = nowNanos + QUIET_NANOS;
        traffic.lastLatenessNanos = lateness;
        return true;
    }

    private void look(Call call, CallFrame frame, long work, long beganNanos) {
        long now = clock.nowNanos();
        CallTimes times = call.times;
        if (beganNanos >= redrawAtNanos) {
            redraw(now);
            workLeft -= work;
        }
        RunOutline outline = call.operation != null ? OF_AN_OPERATION : RunOutline.of(frame);
        if (workLeft <= 0) {
            // The gaps are exponential, so this is one over the run's chance, whatever came before it.
            double weight = meanGap == 0 ? 1 : -1 / Math.expm1(-work / meanGap);
            Origin origin = call.session.traffic.origin;
            activity.samples.add(new Sample(weight, work, !times.hasRun, times.metLock, origin, outline), now);
            redraw(now);
        }
        if (!call.session.isOwn()) {
            Trace trace = times.trace != null ? times.trace : new Trace(call);
            times.trace = trace;
            trace.outline = outline;
            trace.work += work;
            trace.spent.merge("its run", now - beganNanos, Long::sum);
        }
    }

    private void redraw(long nowNanos) {
        meanGap = activity.samples.meanGap(nowNanos);
        workLeft = (long) Math.ceil(meanGap * random.nextExponential());
        redrawAtNanos = nowNanos + REDRAW_NANOS;
    }

    /** Takes the call's trace, if it has one, for whoever answers it. */
    @Nullable
    Trace take(Call call) {
        Trace trace = call.times.trace;
        if (trace != null) {
            call.times.trace = null;
            call.times.addWaitsTo(trace.spent);
            trace.blocker = call.times.blocker;
            trace.leftNanos = clock.nowNanos();
        }
        return trace;
    }

    /** For a call whose answer comes from the loop once the disk log has committed it. */
    Consumer<Reply> followToDisk(Call call, Consumer<Reply> caller) {
        Trace trace = take(call);
        return trace == null
                ? caller
                : reply -> {
                    if (reply instanceof Reply.Done) {
                        trace.end(DISK_LOG, OK);
                    } else if (reply instanceof Reply.Failed failed) {
                        trace.end(DISK_LOG, failed.code().label());
                    }
                    caller.accept(reply);
                };
    }

    /** A call that still has its trace has had no commit to wait for. */
    void onRecycled(Call call) {
        if (call.times.trace != null) {
            onEnded(call, call.isOrphan() ? ABANDONED : OK);
        }
    }

    private void onEnded(Call call, String outcome) {
        Trace trace = take(call);
        if (trace != null) {
            trace.end(ITS_TURN, outcome);
        }
    }

    void onRefused(Call call, Failure failure) {
        if (call.times.trace == null && !call.session.isOwn() && takesAsLate(call, clock.nowNanos())) {
            call.times.trace = new Trace(call);
        }
        onEnded(call, failure.code().label());
        if (failure.code() == ErrorCode.FORBIDDEN) {
            Authors.noteRefusal(call, failure);
        }
    }
}
