package io.twinlog.server.locks;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One transaction's locks, and those who wait for them. */
public final class LockOwner {
    private final long age;
    private final long serial;
    private final Runnable onWound;
    final List<Lock> held = new ArrayList<>();
    final Set<Runnable> waitersWithoutLocks = new LinkedHashSet<>();
    final Set<Runnable> waitersWithLocks = new LinkedHashSet<>();
    int ranges;
    long bytes;
    boolean committing;

    @Nullable
    Lock wanted;

    /**
     * @param age lower is older
     * @param serial breaks ties
     * @param onWound told after an older transaction has taken all its locks away
     */
    public LockOwner(long age, long serial, Runnable onWound) {
        this.age = age;
        this.serial = serial;
        this.onWound = onWound;
    }

    public long serial() {
        return serial;
    }

    public boolean isCommitting() {
        return committing;
    }

    /** From now on nothing wounds it. */
    public void startCommitting() {
        committing = true;
    }

    /** Runs the waiter once, when these locks go. It must not touch any lock there and then. Returns its cancellation. */
    public Runnable whenReleased(Runnable waiter, boolean takesLocks) {
        Set<Runnable> waiters = takesLocks ? waitersWithLocks : waitersWithoutLocks;
        waiters.add(waiter);
        return () -> waiters.remove(waiter);
    }

    public int waiterCount() {
        return waitersWithLocks.size() + waitersWithoutLocks.size();
    }

    boolean isOlderThan(LockOwner other) {
        return age != other.age ? age < other.age : serial < other.serial;
    }

    void wounded() {
        onWound.run();
    }
}
