package io.twinlog.checker.features;

import io.twinlog.checker.features.Increment.Counter;
import io.twinlog.checker.features.MirrorChecker.LookUp;
import io.twinlog.checker.history.Stamp;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A mirror of counters never goes back, and holds every change that is older than its age. */
public final class MirrorChecker {
    /**
     * One look-up in a mirror.
     *
     * @param epoch the mirror's own
     * @param due a version that was acknowledged longer ago than the mirror's age
     */
    public record LookUp(Counter counter, long count, long epoch, Stamp due) {}

    private MirrorChecker() {}

    /** The look-ups of each table are those of one mirror, in order. */
    public static List<String> check(Collection<Increment> acknowledged, List<LookUp> lookUps) {
        Map<Counter, TreeMap<Stamp, Increment>> increments = new HashMap<>();
        acknowledged.forEach(any ->
                increments.computeIfAbsent(any.counter(), _ -> new TreeMap<>()).put(any.stamp(), any));
        List<String> problems = new ArrayList<>();
        Map<Counter, LookUp> latest = new HashMap<>();
        for (LookUp now : lookUps) {
            LookUp before = latest.put(now.counter(), now);
            var due = increments.getOrDefault(now.counter(), new TreeMap<>()).floorEntry(now.due());
            if (before != null && isBehind(now, before.count(), before.epoch())) {
                problems.add("a mirror went back: " + before + ", then " + now);
            } else if (due != null
                    && isBehind(now, due.getValue().count(), due.getKey().epoch())) {
                problems.add("a mirror is older than it says: " + now + " lacks " + due.getValue());
            }
        }
        return problems;
    }

    private static boolean isBehind(LookUp lookUp, long count, long epoch) {
        return (lookUp.counter().table().isOnDisk() || lookUp.epoch() == epoch)
                ? lookUp.count() < count
                : lookUp.epoch() < epoch;
    }
}
