package io.twinlog.bench.load;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jctools.queues.MpscArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The thread that runs one {@link Traffic}: it sends each call when it is due, tries again after a refusal, and has each
 * answer checked. An arrival that cannot be sent yet is only a time on the schedule, so a backlog takes no memory.
 * The methods that the {@link Driver} calls share a lock with each pass.
 */
final class Lane {
    /**
     * Waking a client's thread for each arrival would cost more than sending it. All lanes wake together, at multiples of
     * this, so that their calls share that cost. The wait counts as latency.
     */
    private static final long PASS_NANOS = 250_000;

    private static final long IDLE_NANOS = 1_000_000;
    private static final int SENDS_PER_PASS = 512;
    private static final int DOUBLINGS = 5;
    private static final Comparator<Call> BY_BROKER = Comparator.comparingInt(Call::broker);

    final Findings wrongAnswers;

    private final Traffic traffic;
    private final GapMeter gaps;
    private final Findings failures;
    private final int pacedWindow;
    private final int flatOutWindow;
    private final int backlogWindow;
    private final long deadlineNanos;
    private final long retryPauseNanos;
    private final Queue<Call> finished;
    private final Queue<Call> retries = new PriorityQueue<>((a, b) -> Long.signum(a.retryNanos - b.retryNanos));
    private final List<Call> due = new ArrayList<>();
    private final Tally tally = new Tally();
    private final Map<ErrorCode, String> refusals = new EnumMap<>(ErrorCode.class);
    private final Thread thread;

    private int window;
    private long startNanos;
    private double intervalNanos;
    private long arrived;
    private long arrivals;
    private int timedInFlight;
    private int backlogInFlight;
    private long backlogDone;
    private volatile boolean closed;
    private volatile @Nullable RuntimeException crash;

    Lane(Traffic traffic, LoadOptions options, GapMeter gaps, Findings failures, Findings wrongAnswers) {
        this.wrongAnswers = wrongAnswers;
        this.traffic = traffic;
        this.gaps = gaps;
        this.failures = failures;
        pacedWindow = options.inFlight / options.lanes();
        flatOutWindow = options.peakInFlight / (options.oneKey ? 1 : options.lanes());
        backlogWindow = options.peakInFlight / options.lanes();
        deadlineNanos = TimeUnit.MILLISECONDS.toNanos(options.deadlineMs);
        retryPauseNanos = TimeUnit.MILLISECONDS.toNanos(options.retryMs);
        finished = new MpscArrayQueue<>(Math.max(pacedWindow, flatOutWindow) + backlogWindow);
        thread = Thread.ofPlatform().daemon().name("bench-lane").unstarted(this::loop);
    }

    void start() {
        thread.start();
    }

    boolean isBeside() {
        return traffic.isBeside();
    }

    synchronized void begin(double rate, long nowNanos, long lengthNanos) {
        double perSecond = traffic.arrivalsPerSecond(rate);
        startNanos = nowNanos;
        intervalNanos = 1e9 / perSecond;
        window = intervalNanos == 0 ? flatOutWindow : pacedWindow;
        arrived = 0;
        arrivals = (long) (perSecond * lengthNanos / 1e9);
        tally.clear();
    }

    /** Schedules nothing after this time. What was due before it is still sent. */
    synchronized void endAt(long nanos) {
        arrivals = intervalNanos == 0
                ? arrived
                : Math.clamp((long) ((nanos - startNanos) / intervalNanos), arrived, Math.max(arrived, arrivals));
    }

    /** Drops what is due and not yet sent. Latencies then leave out the worst. */
    synchronized void cancel() {
        arrivals = arrived;
    }

    synchronized boolean isDone() {
        RuntimeException cause = crash;
        if (cause != null) {
            throw new AssertionError("the load generator broke", cause);
        }
        return arrived >= arrivals && timedInFlight == 0;
    }

    synchronized boolean isSettled() {
        return isDone() && !hasBacklog();
    }

    synchronized boolean hasBacklog() {
        return backlogInFlight > 0 || traffic.hasBacklog();
    }

    synchronized long backlogDone() {
        return backlogDone;
    }

    synchronized void copyRefusalsTo(Map<ErrorCode, String> all) {
        all.putAll(refusals);
    }

    synchronized void moveTallyTo(Tally sum) {
        sum.add(tally);
        tally.clear();
    }

    void close() {
        closed = true;
    }

    void finished(Call call) {
        if (call.timed && call.failure == null) {
            gaps.answered(call.finishedNanos);
        }
        finished.add(call);
    }

    private void loop() {
        try {
            while (!closed) {
                LockSupport.parkNanos(pass());
            }
        } catch (RuntimeException e) {
            crash = e;
        }
    }

    /** Returns how long to sleep. It is never zero, so that the driver gets the lock in between. */
    private synchronized long pass() {
        long now = System.nanoTime();
        for (Call call = finished.poll(); call != null; call = finished.poll()) {
            conclude(call, now);
        }
        while (!retries.isEmpty() && retries.element().retryNanos - now <= 0) {
            attempt(retries.remove(), now);
        }
        boolean behind = takeArrivals(now);
        // A client that gets its calls one after another is woken once, and writes them together.
        due.sort(BY_BROKER);
        due.forEach(call -> attempt(call, now));
        due.clear();
        sendBacklog(now);
        if (behind) {
            return 1;
        }
        long untilWork =
                hasBacklog() ? 0 : arrived < arrivals ? Math.clamp(nextNanos(now) - now, 0, IDLE_NANOS) : IDLE_NANOS;
        long nextPass = (Math.floorDiv(now + untilWork, PASS_NANOS) + 1) * PASS_NANOS;
        return Math.max(1, nextPass - System.nanoTime());
    }

    private long nextNanos(long now) {
        return intervalNanos == 0 ? now : startNanos + (long) (arrived * intervalNanos);
    }

    /** Returns whether more could be sent at once. */
    private boolean takeArrivals(long now) {
        while (arrived < arrivals) {
            long scheduled = nextNanos(now);
            boolean expired = now - scheduled > deadlineNanos;
            if (scheduled - now > 0 || (timedInFlight >= window && !expired)) {
                return false;
            }
            if (due.size() >= SENDS_PER_PASS) {
                return true;
            }
            arrived++;
            Call call = traffic.arrive();
            if (call != null) {
                timedInFlight++;
                due.add(open(call, true, scheduled));
            }
        }
        return false;
    }

    private void sendBacklog(long now) {
        for (int sent = 0; sent < SENDS_PER_PASS && backlogInFlight < backlogWindow; sent++) {
            Call call = traffic.backlog();
            if (call == null) {
                return;
            }
            backlogInFlight++;
            attempt(open(call, false, now), now);
        }
    }

    private Call open(Call call, boolean timed, long scheduled) {
        call.lane = this;
        call.timed = timed;
        call.scheduledNanos = scheduled;
        return call;
    }

    private void attempt(Call call, long now) {
        if (now - call.scheduledNanos > deadlineNanos) {
            abandon(call);
        } else if (!call.send()) {
            retryLater(call, now);
        }
    }

    private void retryLater(Call call, long now) {
        call.retryNanos = now + Math.max(1, retryPauseNanos << Math.min(call.refusals, DOUBLINGS));
        retries.add(call);
    }

    private void conclude(Call call, long now) {
        Failure failure = call.failure;
        if (failure != null) {
            tally.refusals++;
            refusals.putIfAbsent(failure.code(), failure.getMessage());
            if (call.attemptFailed(failure.code())) {
                retryLater(call, now);
                call.refusals++;
            } else {
                abandon(call);
            }
            return;
        }
        call.check();
        if (call.timed) {
            timedInFlight--;
            tally.committed++;
            tally.micros.recordValue(Math.max(0, call.finishedNanos - call.scheduledNanos) / 1000);
        } else {
            backlogInFlight--;
            backlogDone++;
        }
    }

    private void abandon(Call call) {
        Failure last = call.failure;
        failures.add(
                last == null
                        ? "could not be sent before its deadline"
                        : last.code().label() + ": " + last.getMessage());
        call.abandoned();
        if (call.timed) {
            timedInFlight--;
            tally.failed++;
            tally.micros.recordValue(deadlineNanos / 1000);
        } else {
            backlogInFlight--;
        }
    }
}
