package io.twinlog.transactions.locks;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A lock as an operator sees it.
 *
 * @param waiters the calls that wait for its owner, directly or in line behind another
 */
public record ListedLock(Lock lock, int waiters) {
    /** The held ones come first. Call this under the table's monitor. */
    static List<ListedLock> of(List<Lock> all, Map<Integer, LockTree> tables, int limit) {
        Map<LockOwner, Integer> behind = new HashMap<>();
        // Each waits for an older one, or for one that waits no more, so its own count is whole when its turn comes.
        List<Lock> youngestFirst = all.stream()
                .filter(lock -> !lock.granted())
                .sorted(Comparator.comparing(Lock::owner, LockOwner.OLDEST_FIRST.reversed()))
                .toList();
        for (Lock wanted : youngestFirst) {
            LockOwner waiter = wanted.owner();
            int line = behind.getOrDefault(waiter, 0) + waiter.waiterCount();
            awaitedBy(wanted, Objects.requireNonNull(tables.get(wanted.tableId())))
                    .forEach(owner -> behind.merge(owner, owner == waiter.blocker ? line : line + 1, Integer::sum));
        }
        return all.stream()
                .sorted(Comparator.comparing(lock -> !lock.granted()))
                .limit(limit)
                .map(lock -> new ListedLock(
                        lock,
                        behind.getOrDefault(lock.owner(), 0) + lock.owner().waiterCount()))
                .toList();
    }

    /** The first of a line waits for every holder, though only one of them will wake it. */
    private static List<LockOwner> awaitedBy(Lock wanted, LockTree tree) {
        LockOwner blocker = Objects.requireNonNull(wanted.owner().blocker);
        if (blocker.wanted != null && blocker.wanted.node == wanted.node) {
            return List.of(blocker);
        }
        List<Lock> around = new ArrayList<>();
        tree.findAround(wanted.span(), true, null, around);
        return around.stream()
                .filter(lock -> lock.owner() == blocker
                        || (lock.granted() && LockTable.conflicts(lock, wanted.owner(), wanted.exclusive())))
                .map(Lock::owner)
                .distinct()
                .toList();
    }
}
