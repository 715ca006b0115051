package io.twinlog.server.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** A thread, and the workers that are on it for now. */
final class CarrierThread {
    final Loop thread;
    private final List<WorkerSlot> posts = new ArrayList<>();
    private final AtomicBoolean woken = new AtomicBoolean();

    CarrierThread(Loop thread) {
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

    /** Gives each worker that is due a pass. Returns the nanoseconds until one wants another. */
    long pass() {
        long sleep = Long.MAX_VALUE;
        long now = System.nanoTime();
        for (int i = posts.size() - 1; i >= 0; i--) {
            WorkerSlot post = posts.get(i);
            long wait = post.waitNanos(now);
            sleep = Math.min(sleep, wait > 0 ? wait : post.pass());
            if (post.wantsToMove()) {
                posts.remove(i).move();
            }
        }
        // A call that a commit has just woken then shares that commit's entry of the log, so a hot row changes hands
        // sooner.
        for (WorkerSlot post : posts) {
            sleep = post.hasTasks() ? Math.min(sleep, post.pass()) : sleep;
        }
        return sleep;
    }
}
