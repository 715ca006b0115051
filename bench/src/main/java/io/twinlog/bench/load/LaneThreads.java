package io.twinlog.bench.load;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The threads that run the lanes. Waking a thread costs more than making dozens of calls, so at a low rate one thread
 * runs all the lanes, and the others sleep until there is work for them.
 */
final class LaneThreads implements AutoCloseable {
    /**
     * Waking a client's thread for each arrival would cost more than sending it. All threads wake together, at multiples
     * of this, so that their calls share that cost. The wait counts as latency.
     */
    private static final long PASS_NANOS = 250_000;

    /**
     * The time between passes doubles for each so many threads at work. Their waking was a fifth of their cost, and at
     * such rates the processor time that is saved shortens the queues by more than the wait adds.
     */
    private static final int THREADS_PER_DOUBLING = 3;

    private static final int MOST_DOUBLINGS = 2;

    /** Far below what a thread can do, so that its own delay adds little to any latency. */
    private static final double RATE_PER_THREAD = 100_000;

    /** Between two threads' counters, so that they share no cache line. */
    private static final int SPACING = 16;

    private final List<Lane> lanes;
    private final AtomicLongArray busy;
    private final List<Thread> threads;
    private volatile int neededForRate = 1;
    private volatile int working = 1;
    private volatile boolean closed;

    /** Starts at once. */
    LaneThreads(List<Lane> lanes) {
        this.lanes = lanes;
        busy = new AtomicLongArray(SPACING * lanes.size());
        threads = IntStream.range(0, lanes.size())
                .mapToObj(number ->
                        Thread.ofPlatform().daemon().name("bench-lane").unstarted(() -> work(number)))
                .toList();
        threads.forEach(Thread::start);
    }

    /** Calls are about to arrive at this rate, which may be infinite. */
    void expect(double rate) {
        neededForRate = (int) Math.clamp(Math.ceil(rate / RATE_PER_THREAD), 1, threads.size());
        LockSupport.unpark(threads.getFirst());
    }

    /** How long each thread has had work so far, by its number. That includes its waits for a core in the middle of a pass. */
    Map<Long, Long> busyNanos() {
        return IntStream.range(0, threads.size())
                .boxed()
                .collect(Collectors.toMap(Integer::longValue, number -> busy.get(SPACING * number)));
    }

    private void work(int number) {
        while (!closed) {
            if (number == 0) {
                callOthers();
            }
            int crew = working;
            if (number >= crew) {
                LockSupport.park();
                continue;
            }
            long now = System.nanoTime();
            long untilWork = Long.MAX_VALUE;
            for (int lane = number; lane < lanes.size(); lane += crew) {
                untilWork = Math.min(untilWork, lanes.get(lane).pass());
            }
            long period = PASS_NANOS << Math.min((crew - 1) / THREADS_PER_DOUBLING, MOST_DOUBLINGS);
            long nextPass = (Math.floorDiv(now + untilWork, period) + 1) * period;
            long passed = System.nanoTime();
            boolean behind = untilWork == Lane.AT_ONCE || passed - now >= period;
            // The sleep is never zero, so that the driver gets the lanes' locks in between.
            LockSupport.parkNanos(untilWork == Lane.AT_ONCE ? 1 : Math.max(1, nextPass - passed));
            busy.addAndGet(SPACING * number, (behind ? System.nanoTime() : passed) - now);
        }
    }

    /** A backlog is worked off as fast as the store allows, so it takes every thread. */
    private void callOthers() {
        int needed = neededForRate;
        for (Lane lane : lanes) {
            needed = lane.hadBacklog() && lane.flow() == Flow.MAIN ? threads.size() : needed;
        }
        if (needed != working) {
            working = needed;
            threads.forEach(LockSupport::unpark);
        }
    }

    @Override
    public void close() {
        closed = true;
        threads.forEach(LockSupport::unpark);
    }
}
