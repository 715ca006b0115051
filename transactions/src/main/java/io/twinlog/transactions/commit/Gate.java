package io.twinlog.transactions.commit;

import io.twinlog.ports.Clock;
import io.twinlog.ports.Threads;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the loop and the workers from using the tables at the same time. Workers are inside while they run a batch. The
 * loop shuts the gate before it touches anything that they use, and opens it at the end of its pass. A worker that had
 * to wait gets one batch before the gate shuts again, so a busy loop cannot starve it.
 */
public final class Gate {
    private static final int OUTSIDE = 0;
    private static final int INSIDE = 1;
    private static final int WAITING = 2;
    private static final int INVITED = 3;

    /** Each worker's state has cache lines of its own. */
    private static final int STRIDE = 32;

    /** An invited worker whose thread is busy elsewhere loses its turn after this long. */
    private static final long INVITATION_NANOS = 200_000;

    private final Threads threads;
    private final Clock clock;
    private final int workers;
    private final AtomicIntegerArray states;
    private volatile boolean shut;
    private Runnable onShut = () -> {};
    private long timesShut;
    /** While the tables are lent, running this waits until they are back. */
    private volatile @Nullable Runnable recall;

    private final Shut handle = new Shut();

    /**
     * The loop's leave to write or free what the workers use. Whatever does so takes one, and only {@link #shut} gives one.
     * It is good until the gate opens, so it is passed down and never kept.
     */
    public static final class Shut {
        private Shut() {}
    }

    public enum Entry {
        REFUSED,
        /** The worker should leave soon if the gate is shut meanwhile. */
        FREE,
        /** The worker may finish its batch. */
        INVITED
    }

    public Gate(Threads threads, Clock clock) {
        this.threads = threads;
        this.clock = clock;
        this.workers = threads.workers();
        this.states = new AtomicIntegerArray((workers + 2) * STRIDE);
    }

    private static int slot(int worker) {
        return (worker + 1) * STRIDE;
    }

    /** A worker calls this before it runs a batch. One that is refused is woken when it may try again. */
    public Entry enter(int worker) {
        int slot = slot(worker);
        if (shut && states.get(slot) == WAITING) {
            return Entry.REFUSED;
        }
        if (states.getAndSet(slot, INSIDE) == INVITED) {
            return Entry.INVITED;
        }
        if (!shut) {
            return Entry.FREE;
        }
        states.set(slot, WAITING);
        // The loop may have opened the gate without seeing that this worker waits.
        return shut ? Entry.REFUSED : enter(worker);
    }

    /** A worker calls this when its batch is over, or it has nothing to run. */
    public void leave(int worker) {
        if (states.get(slot(worker)) != OUTSIDE) {
            states.set(slot(worker), OUTSIDE);
        }
    }

    /** Any thread may ask. To a worker inside, a shut gate means that the loop is waiting. */
    public boolean isShut() {
        return shut && recall == null;
    }

    /** Sets an action that runs each time the last worker has left. Call this on the loop. */
    public void whenShut(Runnable action) {
        onShut = action;
    }

    /** Shuts the gate, and returns once no worker is inside. Call this on the loop. */
    public Shut shut() {
        Runnable borrowers = recall;
        if (borrowers != null) {
            borrowers.run();
            recall = null;
        }
        if (shut) {
            return handle;
        }
        shut = true;
        timesShut++;
        long start = clock.nowNanos();
        int times = 0;
        for (int worker = 0; worker < workers; worker++) {
            while (mustWaitFor(slot(worker), start)) {
                threads.awaitWorkers(times++);
            }
        }
        onShut.run();
        return handle;
    }

    /**
     * On the loop: lends the memory tables to other threads, which ends the loop's own leave. The gate then stays closed to
     * workers, and does not count as shut. The next {@link #shut} runs the action, which must wait for the borrowers.
     */
    public void lend(Shut leave, Runnable awaitBorrowers) {
        recall = awaitBorrowers;
    }

    /** While the tables are lent, shutting the gate may take milliseconds. Call this on the loop. */
    public boolean isLent() {
        return recall != null;
    }

    /** Shuts the gate after the workers' threads have ended, even if one of them ended inside. */
    public Shut shutForGood() {
        shut = true;
        return handle;
    }

    private boolean mustWaitFor(int slot, long sinceNanos) {
        int state = states.get(slot);
        if (state == INVITED) {
            return clock.nowNanos() - sinceNanos < INVITATION_NANOS || !states.compareAndSet(slot, INVITED, WAITING);
        }
        return state == INSIDE;
    }

    /** Lets the workers in again. Call this on the loop. */
    public void open() {
        if (!isShut()) {
            return;
        }
        shut = false;
        for (int worker = 0; worker < workers; worker++) {
            if (states.get(slot(worker)) == WAITING && states.compareAndSet(slot(worker), WAITING, INVITED)) {
                threads.wakeWorker(worker);
            }
        }
    }

    public long timesShut() {
        return timesShut;
    }
}
