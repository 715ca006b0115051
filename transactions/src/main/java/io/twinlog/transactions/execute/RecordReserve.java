package io.twinlog.transactions.execute;

import io.twinlog.protocol.Limits;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The last quarter of the share for the records of keyed requests. No caller may hold more of it than is still free, so one that has
 * filled the rest leaves room for the others. Safe on any thread.
 */
public final class RecordReserve {
    /** One caller's records that have expired by one time. */
    public record Part(String caller, long expiryMillis) {}

    private static final long PERIOD_MILLIS = Limits.REQUEST_KEY_TTL_MS / 10;

    /** What each caller took, by the end of the period in which those records expire. */
    private final NavigableMap<Long, Map<String, Long>> taken = new TreeMap<>();

    private Map<Part, Long> changes = new LinkedHashMap<>();

    /** @param freeBytes what would be left of the share */
    boolean take(String caller, long bytes, long freeBytes, long shareBytes, long nowMillis) {
        return freeBytes >= shareBytes / 4 || takeOfReserve(caller, bytes, freeBytes, nowMillis);
    }

    private synchronized boolean takeOfReserve(String caller, long bytes, long freeBytes, long nowMillis) {
        taken.headMap(nowMillis).clear();
        long held = taken.values().stream()
                .mapToLong(period -> period.getOrDefault(caller, 0L))
                .sum();
        if (held > freeBytes) {
            return false;
        }
        long expiry = Math.ceilDiv(nowMillis + Limits.REQUEST_KEY_TTL_MS, PERIOD_MILLIS) * PERIOD_MILLIS;
        Part part = new Part(caller, expiry);
        changes.put(part, takenUntil(expiry).merge(caller, bytes, Long::sum));
        return true;
    }

    private Map<String, Long> takenUntil(long expiryMillis) {
        return taken.computeIfAbsent(expiryMillis, _ -> new HashMap<>());
    }

    public synchronized void inherit(Part part, long bytes) {
        takenUntil(part.expiryMillis).put(part.caller, bytes);
    }

    /** The sizes of the parts that have grown since this was last asked. */
    public synchronized Map<Part, Long> takeChanges() {
        if (changes.isEmpty()) {
            return Map.of();
        }
        Map<Part, Long> grown = changes;
        changes = new LinkedHashMap<>();
        return grown;
    }
}
