package io.twinlog.transactions.commit;

import io.twinlog.ports.Threads;
import io.twinlog.protocol.ByteSink;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * The end of the memory log, which all workers of one registration share. A group of transactions takes its positions in
 * one atomic step while it still holds its latches, so the order of the positions is a serial order. The bytes follow
 * later, a batch at a time, and the loop puts them in that order.
 */
public final class Tail {
    private static final int NOBODY = -1;

    /** The position lies in the middle of an array, so that nothing else shares its cache line. */
    private static final int POSITION = 16;

    private final Threads threads;
    private final long mostUncommittedBytes;
    private final AtomicLongArray position = new AtomicLongArray(2 * POSITION);
    private final AtomicInteger precedence = new AtomicInteger(NOBODY);
    private final Queue<Batch> handed = new ConcurrentLinkedQueue<>();

    /** The weight of the batches that the loop has yet to look at. */
    private final AtomicLong handedBytes = new AtomicLong();

    private volatile long wakeAtBytes;
    private volatile boolean paused;
    private volatile boolean backlog;

    /** How much more the workers may hand over. */
    private volatile long roomBytes;

    private volatile int entryBytes = Integer.MAX_VALUE;

    /** Each worker's batches that wait for the groups of others. Only the loop uses them. */
    private final List<Deque<Batch>> incomplete;

    private long incompleteBytes;

    public Tail(Threads threads, long startPosition, long mostUncommittedBytes) {
        this.threads = threads;
        this.mostUncommittedBytes = mostUncommittedBytes;
        this.roomBytes = mostUncommittedBytes;
        this.incomplete = Stream.<Deque<Batch>>generate(ArrayDeque::new)
                .limit(threads.workers())
                .toList();
        position.set(POSITION, startPosition);
    }

    /** On a worker that still holds the group's latches. Returns the position before the group. */
    public long place(Batch batch, int commits, int answers) {
        return place(batch, commits, answers, _ -> {});
    }

    /** @param amend gets the position of the group's last commit, and may still change that commit's record */
    public long place(Batch batch, int commits, int answers, LongConsumer amend) {
        long before = commits == 0 ? position.get(POSITION) : position.getAndAdd(POSITION, commits);
        amend.accept(before + commits);
        batch.endGroup(before, commits, answers);
        return before;
    }

    /** A worker hands its batch to the loop before the next safepoint. */
    public void hand(Batch batch) {
        long weight = weight(batch);
        handed.add(batch);
        long total = handedBytes.addAndGet(weight);
        long threshold = wakeAtBytes;
        if (total > threshold && total - weight <= threshold) {
            threads.wakeLoop();
        }
    }

    /** From any thread, once there is something that should not wait for the next beat. */
    public void interruptPause() {
        if (paused) {
            threads.wakeLoop();
        }
    }

    /** On the loop, before it sleeps: whether anything urgent would be proposed sooner. */
    public void setPaused(boolean pausing) {
        if (paused != pausing) {
            paused = pausing;
        }
    }

    private static long weight(Batch batch) {
        return 1L + batch.records().size() + batch.undo().size();
    }

    /** Whether so much waits for the followers that more would only queue. Calls then wait where they can be dropped. */
    public boolean isFull() {
        return handedBytes.get() > roomBytes;
    }

    /** On a worker whose calls have stood in a queue. */
    public void noteBacklog() {
        if (!backlog) {
            backlog = true;
        }
    }

    /** On the loop: whether any have since it last asked. */
    public boolean takeBacklog() {
        boolean noted = backlog;
        if (noted) {
            backlog = false;
        }
        return noted;
    }

    /** The size at which the links want an entry to end. */
    public int entryBytes() {
        return entryBytes;
    }

    /** On the loop. */
    public void setEntryBytes(int bytes) {
        if (entryBytes != bytes) {
            entryBytes = bytes;
        }
    }

    /** For a worker that keeps meeting latches. While it has precedence, the others begin no group. */
    public void claimPrecedence(int worker) {
        if (precedence.get() == NOBODY) {
            precedence.compareAndSet(NOBODY, worker);
        }
    }

    public void dropPrecedence(int worker) {
        if (precedence.get() == worker) {
            precedence.set(NOBODY);
        }
    }

    public boolean mustGiveWay(int worker) {
        int first = precedence.get();
        return first != NOBODY && first != worker;
    }

    /** The loop calls this at a safepoint, after it has taken a position of its own. */
    public void moveTo(long newPosition) {
        position.set(POSITION, newPosition);
    }

    /** The last position that was taken. Call this on the loop, at a safepoint. */
    public long position() {
        return position.get(POSITION);
    }

    /**
     * On the loop.
     *
     * @param heldBytes what it has gathered or written and is not yet committed, with all that is kept to undo and answer it
     * @param logRoomBytes how much more of the log the links can use
     */
    public void noteUncommitted(long heldBytes, long logRoomBytes) {
        long room = Math.min(mostUncommittedBytes - heldBytes, logRoomBytes) - incompleteBytes;
        if (roomBytes != room) {
            roomBytes = room;
        }
    }

    /**
     * On the loop, before it sleeps. Workers wake it once they have handed over more than this. Returns true if they
     * have already.
     */
    public boolean wakeAbove(long bytes) {
        if (wakeAtBytes != bytes) {
            wakeAtBytes = bytes;
        }
        return handedBytes.get() > bytes;
    }

    /**
     * On the loop. Appends what follows on a position without a gap, and returns the position after it.
     *
     * @param enoughBytes it stops soon after the entry is this large
     * @param complete gets each batch that the entry, with those before it, now covers
     */
    public long gather(long from, ByteSink entry, ByteSink undo, int enoughBytes, Consumer<Batch> complete) {
        for (Batch batch = handed.poll(); batch != null; batch = handed.poll()) {
            incomplete.get(batch.worker()).add(batch);
            incompleteBytes += weight(batch);
            handedBytes.addAndGet(-weight(batch));
        }
        long reached = from;
        for (boolean moved = true; moved && entry.size() < enoughBytes; ) {
            moved = false;
            for (int worker = 0; worker < incomplete.size(); worker++) {
                Batch batch = incomplete.get(worker).peekFirst();
                if (batch != null) {
                    long before = reached;
                    reached = batch.appendFrom(reached, entry, undo);
                    moved |= reached > before || batch.isWithin(reached);
                    if (batch.isWithin(reached)) {
                        incompleteBytes -= weight(batch);
                        batch.shrink();
                        complete.accept(incomplete.get(worker).removeFirst());
                    }
                }
            }
        }
        return reached;
    }
}
