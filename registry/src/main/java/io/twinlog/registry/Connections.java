package io.twinlog.registry;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One broker's connections, and their IDs. An ID ends with the connection's place in an array, so no map is needed: with a
 * million connections a map's cache misses and garbage were much of the registry's cost. Safe on any thread.
 */
final class Connections {
    private static final int RADIX = Character.MAX_RADIX;

    /** Those that an earlier registry has given their IDs. */
    private final Map<String, Registration> resumed = new HashMap<>();

    private @Nullable Registration[] byPlace = new Registration[64];
    private int[] freePlaces = new int[64];
    private int free;
    private int used;
    private long lastNumber;
    private volatile String prefix = "";

    /** @param unique a text that the cluster gives to nobody else */
    void beginIdsWith(String unique) {
        prefix = unique + ":";
    }

    /** Gives the connection its number and its place. */
    synchronized void add(Registration registration) {
        if (free == 0 && used == byPlace.length) {
            byPlace = Arrays.copyOf(byPlace, 2 * used);
            freePlaces = new int[2 * used];
        }
        registration.number = ++lastNumber;
        registration.place = free > 0 ? freePlaces[--free] : used++;
        byPlace[registration.place] = registration;
        if (registration.resumedId != null) {
            resumed.put(registration.resumedId, registration);
        }
    }

    synchronized void remove(Registration registration) {
        if (registration.equals(byPlace[registration.place])) {
            byPlace[registration.place] = null;
            freePlaces[free++] = registration.place;
            resumed.remove(registration.resumedId);
        }
    }

    String idOf(Registration registration) {
        if (registration.resumedId != null) {
            return registration.resumedId;
        }
        return (registration.isMarked ? Programs.MARK : "") + prefix + Long.toString(registration.number, RADIX) + ":"
                + Integer.toString(registration.place, RADIX);
    }

    /** Null if the connection is gone, or belonged to an earlier broker of the same name. */
    @Nullable
    synchronized Registration find(String id) {
        Registration found = id.startsWith(prefix, id.startsWith(Programs.MARK) ? Programs.MARK.length() : 0)
                ? at(Integer.parseInt(id, id.lastIndexOf(':') + 1, id.length(), RADIX))
                : null;
        return found != null && idOf(found).equals(id) ? found : resumed.get(id);
    }

    private @Nullable Registration at(int place) {
        return place < used ? byPlace[place] : null;
    }

    List<Registration> all() {
        return between(0, Integer.MAX_VALUE);
    }

    synchronized int places() {
        return used;
    }

    synchronized List<Registration> between(int fromPlace, int toPlace) {
        return Arrays.stream(byPlace, fromPlace, Math.min(toPlace, used))
                .filter(Objects::nonNull)
                .toList();
    }
}
