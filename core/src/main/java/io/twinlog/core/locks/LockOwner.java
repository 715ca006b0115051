package io.twinlog.core.locks;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One transaction's locks, and those who wait for them. */
public final class LockOwner {
    /** Calls that take no locks, and wait on their worker for these to go. */
    public interface Bystanders {
        int count();

        /** On the loop. */
        void onReleased();
    }

    private final long age;
    private final long serial;
    private final Runnable onWound;
    final List<Lock> held = new ArrayList<>();
    int ranges;
    long bytes;
    boolean committing;

    @Nullable
    Lock wanted;

    /** Each with whether it takes locks. Null until there is one, as there seldom is. */
    private @Nullable Map<Runnable, Boolean> waiters;

    /** Workers add to it inside the gate, and the loop reads it when the gate is shut. Null until there is one. */
    private @Nullable List<Bystanders> bystanders;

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

    /** What its locks take of the heap. */
    public long heapBytes() {
        return bytes;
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
        Map<Runnable, Boolean> line = waiters != null ? waiters : new LinkedHashMap<>();
        waiters = line;
        line.put(waiter, takesLocks);
        return () -> line.remove(waiter);
    }

    /** On a worker, inside the gate. */
    public synchronized void add(Bystanders calls) {
        bystanders = bystanders != null ? bystanders : new ArrayList<>();
        bystanders.add(calls);
    }

    public int bystanderCount() {
        return bystanders == null
                ? 0
                : bystanders.stream().mapToInt(Bystanders::count).sum();
    }

    /** Those that take no locks go first: they finish in one step and so delay nobody. */
    void wakeWaiters() {
        Map<Runnable, Boolean> line = waiters;
        if (line != null) {
            waiters = null;
            wake(line, false);
            wake(line, true);
        }
        if (bystanders != null) {
            bystanders.forEach(Bystanders::onReleased);
            bystanders = null;
        }
    }

    private static void wake(Map<Runnable, Boolean> line, boolean thoseWithLocks) {
        line.forEach((waiter, takesLocks) -> {
            if (takesLocks == thoseWithLocks) {
                waiter.run();
            }
        });
    }

    public int waiterCount() {
        return (waiters == null ? 0 : waiters.size()) + bystanderCount();
    }

    boolean isOlderThan(LockOwner other) {
        return age != other.age ? age < other.age : serial < other.serial;
    }

    void wounded() {
        onWound.run();
    }
}
