package io.twinlog.node.watches;

import io.twinlog.protocol.Storage;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.Outcomes;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The watches whose next change is of a chain that the disk log has not settled. A reset would give its commits other versions, which
 * would not compare with those that a watcher had got. See journal/bugs/a-moved-chain-and-its-watcher-disagree.md.
 */
final class HeldWatches {
    /** Memory tables go on while the disks hang, so a watch of one then skips the chain, and its watcher lists the rows. */
    private static final long LONGEST_MEMORY_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Supplier<MemoryState> memory;
    private final Consumer<WatchStream> onSettled;
    private final Consumer<WatchStream> onOverdue;

    /** By the disk index whose settlement they wait for. */
    private final NavigableMap<Long, Set<WatchStream>> byIndex = new TreeMap<>();

    private final Set<WatchStream> ofMemory = new LinkedHashSet<>();

    // The wait is the node's, so a watch that asks another node does not begin it again.
    private long waitingSinceNanos;
    private boolean isWaiting;
    private long settledThrough;
    private long registration;

    HeldWatches(Supplier<MemoryState> memory, Consumer<WatchStream> onSettled, Consumer<WatchStream> onOverdue) {
        this.memory = memory;
        this.onSettled = onSettled;
        this.onOverdue = onOverdue;
    }

    void add(WatchStream watch, long diskIndex) {
        watch.awaitedIndex = diskIndex;
        byIndex.computeIfAbsent(diskIndex, _ -> new LinkedHashSet<>()).add(watch);
        if (watch.table.definition().storage() == Storage.MEMORY) {
            ofMemory.add(watch);
        }
    }

    void remove(WatchStream watch) {
        byIndex.computeIfPresent(watch.awaitedIndex, (_, all) -> all.remove(watch) && all.isEmpty() ? null : all);
        ofMemory.remove(watch);
    }

    boolean hasSettled() {
        return !byIndex.isEmpty()
                && byIndex.firstKey() <= memory.get().outcomes().settledThrough();
    }

    /** @param provedNanos when this node last had all that was acknowledged. Without a lock manager it stands still */
    void poll(long nowNanos, long provedNanos) {
        noteWait(nowNanos);
        while (hasSettled()) {
            for (WatchStream watch :
                    Objects.requireNonNull(byIndex.pollFirstEntry()).getValue()) {
                ofMemory.remove(watch);
                onSettled.accept(watch);
            }
        }
        if (!ofMemory.isEmpty() && provedNanos - waitingSinceNanos > LONGEST_MEMORY_WAIT_NANOS) {
            List.copyOf(ofMemory).forEach(onOverdue);
        }
    }

    /** Each settlement begins a new wait, and so does each lock manager. */
    private void noteWait(long nowNanos) {
        MemoryState state = memory.get();
        Outcomes outcomes = state.outcomes();
        if (!isWaiting || settledThrough != outcomes.settledThrough() || registration != state.registration()) {
            waitingSinceNanos = nowNanos;
        }
        isWaiting = outcomes.hasUnsettledChain();
        settledThrough = outcomes.settledThrough();
        registration = state.registration();
    }
}
