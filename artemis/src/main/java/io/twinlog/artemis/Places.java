package io.twinlog.artemis;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Who holds each of one user's places. Several may share one. Not safe for threads. */
final class Places {
    private final Map<Object, Object> placeOf = new HashMap<>();
    private final Map<Object, Integer> shares = new HashMap<>();

    void give(Object place, Object holder) {
        takeFrom(holder);
        placeOf.put(holder, place);
        shares.merge(place, 1, Integer::sum);
    }

    void takeFrom(Object holder) {
        Object place = placeOf.remove(holder);
        if (place != null) {
            shares.computeIfPresent(place, (same, count) -> count == 1 ? null : count - 1);
        }
    }

    /** Unlike the other methods, it takes time for each holder. */
    void takeFromAll(Predicate<Object> isGone) {
        List<Object> gone = placeOf.keySet().stream().filter(isGone).toList();
        gone.forEach(this::takeFrom);
    }

    int taken() {
        return shares.size();
    }

    /** How many would be taken once this one is. */
    int takenWith(Object place) {
        return taken() + (shares.containsKey(place) ? 0 : 1);
    }

    int holders() {
        return placeOf.size();
    }
}
