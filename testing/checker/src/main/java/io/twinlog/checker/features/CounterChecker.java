package io.twinlog.checker.features;

import io.twinlog.checker.features.Increment.Counter;
import io.twinlog.checker.features.Increment.Table;
import io.twinlog.checker.features.WatchRecord.Change;
import io.twinlog.checker.history.Stamp;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Compares watches and restored backups with the acknowledged increments of some counters. */
public final class CounterChecker {
    /** A reset raises the epoch by a few. An era lifts it to the time in milliseconds. */
    private static final long ERA_JUMP = 1_000;
    /** How many increments make up the last moment of an epoch. */
    private static final int LAST_MOMENT = 50;

    /** A memory counter starts again in each epoch. */
    private record Identity(Counter counter, long count, long epoch) {
        Identity(Increment of) {
            this(
                    of.counter(),
                    of.count(),
                    of.counter().table().isOnDisk() ? 0 : of.stamp().epoch());
        }
    }

    private final NavigableMap<Stamp, List<Increment>> byVersion = new TreeMap<>();
    private final Map<Identity, Stamp> versions = new HashMap<>();

    public CounterChecker(Collection<Increment> acknowledged) {
        for (Increment increment : acknowledged) {
            byVersion.computeIfAbsent(increment.stamp(), _ -> new ArrayList<>()).add(increment);
            versions.put(new Identity(increment), increment.stamp());
        }
    }

    /** Whether a reset may have hidden which disk commits came by this version. */
    public boolean isJustBeforeAReset(Stamp version) {
        Stamp end = new Stamp(version.epoch() + 1, 0);
        return byVersion.ceilingKey(end) != null
                && between(version, end).skip(LAST_MOMENT).findAny().isEmpty();
    }

    public static boolean areOfDifferentEras(Stamp earlier, Stamp later) {
        return later.epoch() - earlier.epoch() > ERA_JUMP;
    }

    private Stream<Increment> between(Stamp after, Stamp through) {
        return after.compareTo(through) > 0
                ? Stream.of()
                : byVersion.subMap(after, false, through, true).values().stream()
                        .flatMap(List::stream);
    }

    /** A restored table has every commit up to the point, and none after it. The counts are by writer. */
    public List<String> checkRestored(Table table, Stamp point, Map<Long, Long> counts) {
        return byVersion.values().stream()
                .flatMap(List::stream)
                .filter(any -> any.counter().table() == table)
                .filter(any -> (any.stamp().compareTo(point) <= 0)
                        != (any.count() <= counts.getOrDefault(any.counter().writer(), 0L)))
                .limit(1)
                .map(wrong -> "a restore to " + point + " gave " + counts + ", in spite of " + wrong)
                .toList();
    }

    /** A watch gives each change once, in order and in whole transactions. Of a disk table it misses none within an era. */
    public List<String> check(WatchRecord watch) {
        Replay replay = new Replay(watch);
        watch.events().forEach(replay::hear);
        return replay.problems;
    }

    private final class Replay {
        final List<String> problems = new ArrayList<>();
        private final WatchRecord watch;
        private final boolean onDisk;
        private final Map<Counter, Long> counts = new HashMap<>();
        private final Set<Identity> delivered = new HashSet<>();
        private Stamp through;
        private Stamp lastChange;

        Replay(WatchRecord watch) {
            this.watch = watch;
            onDisk = watch.tables().getFirst().isOnDisk();
            through = watch.after();
            lastChange = through;
        }

        void hear(WatchRecord.Event event) {
            require(event.through().compareTo(through) >= 0, "went back", event.through());
            switch (event) {
                case WatchRecord.Changes batch -> hearChanges(batch);
                case WatchRecord.Resumed _ -> {}
                case WatchRecord.Reset _ when onDisk -> requireAllUpTo(event.through());
                case WatchRecord.Reset _ -> counts.clear();
                case WatchRecord.Gap(Stamp end) -> {
                    Stamp next = Objects.requireNonNullElse(byVersion.higherKey(end), end);
                    require(!onDisk || areOfDifferentEras(lastChange, next), "had a gap", event);
                    counts.clear();
                }
            }
            through = event.through();
        }

        private void hearChanges(WatchRecord.Changes batch) {
            require(batch.through().epoch() == through.epoch(), "told of no reset", batch.through());
            for (Change change : batch.changes()) {
                Increment to = change.to();
                Stamp stamp = to.stamp();
                require(
                        stamp.compareTo(through) > 0
                                && stamp.compareTo(lastChange) >= 0
                                && stamp.compareTo(batch.through()) <= 0,
                        "gave a change out of order",
                        change);
                lastChange = stamp;
                long before = Objects.requireNonNullElse(counts.put(to.counter(), to.count()), change.oldCount());
                require(
                        change.oldCount() == before && to.count() == before + 1,
                        "skipped or repeated a change",
                        change);
                delivered.add(new Identity(to));
                Stamp told = versions.getOrDefault(new Identity(to), stamp);
                require(told.compareTo(watch.after()) > 0, "gave a change from before its start", change);
                require(
                        told.equals(stamp) || wasMoved(told, stamp),
                        "gave another version than the writer's " + told,
                        change);
            }
            requireAllUpTo(batch.through());
            for (Change change : batch.changes()) {
                long writer = change.to().counter().writer();
                long different = watch.tables().stream()
                        .map(table -> counts.getOrDefault(new Counter(table, writer), 0L))
                        .distinct()
                        .count();
                require(different == 1, "split a transaction", change);
            }
        }

        /** A reset can move the last disk commits of an epoch to its end. */
        private boolean wasMoved(Stamp told, Stamp given) {
            return onDisk && !given.exact() && told.epoch() == given.epoch();
        }

        private void requireAllUpTo(Stamp end) {
            between(through, end)
                    .filter(any -> watch.tables().contains(any.counter().table()))
                    .forEach(due -> require(
                            delivered.contains(new Identity(due)), "reached " + end + " without a change", due));
        }

        private void require(boolean holds, String otherwise, Object witness) {
            if (!holds) {
                problems.add("a watch of %s after %s, at %s, %s: %s"
                        .formatted(watch.tables(), watch.after(), through, otherwise, witness));
            }
        }
    }
}
