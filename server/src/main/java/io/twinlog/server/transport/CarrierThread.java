package io.twinlog.server.transport;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/** A thread, and the workers that are on it for now. */
final class CarrierThread {
    /** After this long with its workers, it looks at the sockets and the log again. See journal/latency-at-high-rates.md. */
    private static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    final Loop thread;
    private final List<WorkerSlot> posts = new ArrayList<>();
    private final AtomicBoolean woken = new AtomicBoolean();
    private final Runnable onBacklog;
    private int nextVictim;
    private long stealingNanos;
    private volatile boolean inPass;
    private volatile boolean idle = true;

    /** @param onBacklog is run when one of its workers has more than a batch of calls */
    CarrierThread(Loop thread, Runnable onBacklog) {
        this.onBacklog = onBacklog;
        this.thread = thread;
    }

    /** From any thread: has a pass begin after this call. */
    void wake() {
        if (!woken.getAndSet(true)) {
            thread.execute(() -> woken.set(false));
        }
    }

    /** Call this on the host's thread, or before that starts. */
    void add(WorkerSlot post) {
        posts.add(post);
    }

    /** Call this on the host's thread. */
    boolean has(WorkerSlot post) {
        return posts.contains(post);
    }

    boolean isInPass() {
        return inPass;
    }

    /** From any thread. Returns false unless its last pass left it nothing to do. */
    boolean wakeIfIdle() {
        if (!idle) {
            return false;
        }
        idle = false;
        wake();
        return true;
    }

    /**
     * Gives its own work a pass, and then each worker that is due. Returns the nanoseconds until the next.
     *
     * @param others the workers from which it may steal a batch if its own have none
     */
    long pass(LongSupplier ownWork, List<WorkerSlot> others) {
        idle = false;
        inPass = true;
        long sleep = ownWork.getAsLong();
        long start = System.nanoTime();
        sleep = Math.min(sleep, passWorkers(start));
        inPass = false;
        long end = System.nanoTime();
        sleep -= end - start;
        for (int i = 0; sleep > 0 && i < others.size(); i++) {
            nextVictim = (nextVictim + 1) % others.size();
            if (others.get(nextVictim).steal()) {
                stealingNanos += System.nanoTime() - end;
                sleep = 0;
            }
        }
        idle = sleep > 0;
        return sleep;
    }

    /** On its thread: for how long it has had nothing of its own to do since this was last asked. */
    long takeSpareNanos() {
        long spare = thread.takeSleptNanos() + stealingNanos;
        stealingNanos = 0;
        return spare;
    }

    private long passWorkers(long nowNanos) {
        long sleep = Long.MAX_VALUE;
        for (int i = posts.size() - 1; i >= 0; i--) {
            int passed = posts.size() - 1 - i;
            if (passed > 0 && System.nanoTime() - nowNanos > SLICE_NANOS) {
                // Those that have not had their turn go first in the next pass.
                Collections.rotate(posts, passed);
                return 0;
            }
            WorkerSlot post = posts.get(i);
            long wait = post.waitNanos(nowNanos);
            sleep = Math.min(sleep, wait > 0 ? wait : post.pass(onBacklog));
            if (post.wantsToMove()) {
                posts.remove(i).move();
            }
        }
        // A call that a commit has just woken then shares that commit's entry of the log, so a hot row changes hands
        // sooner.
        for (WorkerSlot post : posts) {
            sleep = post.hasTasks() ? Math.min(sleep, post.pass(onBacklog)) : sleep;
        }
        return sleep;
    }
}
