package io.twinlog.transactions.locks;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One attempt's locks, and those who wait for them. Once they are released, it never gets another. */
public final class LockOwner {
    static final Comparator<LockOwner> OLDEST_FIRST =
            Comparator.<LockOwner>comparingLong(owner -> owner.age).thenComparingLong(LockOwner::serial);

    private static final long SHORTEST_PAUSE_NANOS = 200_000;
    private static final long PAUSE_PER_BYSTANDER_NANOS = 2_000;
    private static final long LONGEST_PAUSE_NANOS = 4_000_000;

    /** One worker's calls that wait for these locks to go. Any thread may call it, and it must not block. */
    public abstract static class Waiters {
        private volatile int count;
        private volatile int bystanders;

        /** @param bystanders how many of them take no locks */
        protected final void setCount(int count, int bystanders) {
            this.count = count;
            this.bystanders = bystanders;
        }

        /** @param pauseNanos how long those that take locks should leave the rows free for the bystanders */
        protected abstract void onReleased(long pauseNanos);

        /** Those that take locks may now be able to join its {@link Chain}. */
        protected void onPassedOn() {}
    }

    private final LockTable table;
    private final long age;
    private final long serial;
    private final Origin origin;
    private final long beganNanos;
    private final Runnable onWound;

    // The lock table guards these.
    final List<Lock> held = new ArrayList<>();
    int ranges;
    /** Null until it has a range. */
    @Nullable
    OwnRanges ownRanges;

    long bytes;
    long searched;
    boolean committing;

    volatile boolean keepsRecord;

    /** Its place among the disk commits of this registration, or zero. */
    volatile long turn;

    /** During a request: the last turn whose writes its run could see, or {@link Chain#WAITS}. */
    long seenThrough = Chain.WAITS;

    boolean missedAWrite;
    volatile boolean isChained;

    /** Its blocker, if that had no turn yet when it last asked. Only its own thread uses it. */
    @Nullable
    LockOwner blockerWithoutTurn;

    @Nullable
    Lock wanted;

    /** The one that it is in line behind, while it wants a lock. */
    @Nullable
    LockOwner blocker;

    /** When it joined the line for a lock, and behind how many. */
    long joinedNanos;

    int aheadAtJoin;

    /** How long it waited for each of those. */
    long nanosPerWaiter;

    private final List<Waiters> waiters = new ArrayList<>();
    private volatile boolean released;

    LockOwner(LockTable table, long age, long serial, Origin origin, long beganNanos, Runnable onWound) {
        this.origin = origin;
        this.beganNanos = beganNanos;
        this.table = table;
        this.age = age;
        this.serial = serial;
        this.onWound = onWound;
    }

    public Origin origin() {
        return origin;
    }

    /** When this attempt first asked for a lock. */
    public long beganNanos() {
        return beganNanos;
    }

    public long serial() {
        return serial;
    }

    /** What its locks took of the heap when it last got any. */
    public long heapBytes() {
        return bytes;
    }

    /** How many locks its last request had to look at. */
    public long searched() {
        return searched;
    }

    public boolean isCommitting() {
        return committing;
    }

    public boolean isReleased() {
        return released;
    }

    /** Adds calls that wait for these locks. They are told at once if the locks have gone already. */
    public synchronized void add(Waiters calls) {
        if (released) {
            calls.onReleased(0);
        } else {
            waiters.add(calls);
            table.countWaiters(turn != 0 ? 1 : 0);
        }
    }

    /** From now on its locks stay until both logs have its commit. */
    synchronized void onDiskCommit(long itsTurn, boolean passesOn) {
        turn = itsTurn;
        table.countWaiters(waiters.size());
        if (passesOn) {
            waiters.forEach(Waiters::onPassedOn);
        }
    }

    /** Its place among the disk commits of this registration, or zero. */
    public long turn() {
        return turn;
    }

    /** Whether its last request took a row that a commit has written unseen by its run. It must then run again, and look. */
    public boolean missedAWrite() {
        return missedAWrite;
    }

    /** Whether it has shared a lock with another commit of a {@link Chain}. That is final once it is released. */
    public boolean isChained() {
        return isChained;
    }

    /** Whether the one that it waits for has got its turn since it asked, and so may not wake it until its release. */
    public boolean missedItsBlockersTurn() {
        return blockerWithoutTurn != null && blockerWithoutTurn.turn != 0;
    }

    synchronized boolean hasBystanders() {
        for (Waiters calls : waiters) {
            if (calls.bystanders > 0) {
                return true;
            }
        }
        return false;
    }

    /** Whether it had to wait for its locks, or others wait for them. Only its own thread may ask. */
    public synchronized boolean isInAQueue() {
        return nanosPerWaiter > 0 || !waiters.isEmpty();
    }

    /** The calls that wait for this very owner. The rest of a line waits for those. */
    synchronized int waiterCount() {
        return waiters.stream().mapToInt(calls -> calls.count).sum();
    }

    synchronized void onReleased() {
        released = true;
        if (!waiters.isEmpty()) {
            int bystanders =
                    waiters.stream().mapToInt(calls -> calls.bystanders).sum();
            long pause = Math.min(LONGEST_PAUSE_NANOS, SHORTEST_PAUSE_NANOS + bystanders * PAUSE_PER_BYSTANDER_NANOS);
            waiters.forEach(calls -> calls.onReleased(bystanders == 0 ? 0 : pause));
            table.countWaiters(turn != 0 ? -waiters.size() : 0);
            waiters.clear();
        }
    }

    void onGranted(Lock lock) {
        held.add(lock);
        bytes += lock.span().lockBytes();
        if (!lock.span().isPrefix()) {
            ranges++;
            ownRanges = ownRanges != null ? ownRanges : new OwnRanges();
            ownRanges.add(lock.tableId(), lock.span(), lock.exclusive());
        }
    }

    boolean isOlderThan(LockOwner other) {
        return age != other.age ? age < other.age : serial < other.serial;
    }

    void wounded() {
        onWound.run();
    }

    /** The locks of a keyed request's record come on top of its limits. */
    public void allowForRecord() {
        keepsRecord = true;
    }
}
