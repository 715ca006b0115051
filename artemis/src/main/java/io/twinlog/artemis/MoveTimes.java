package io.twinlog.artemis;

import io.twinlog.protocol.Version;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the messages that a session queued before its device moved from those that came later, when the device may have unsubscribed.
 * It goes by their IDs, which grow. News of a move may be late, so the broker keeps asking for Twinlog's version.
 */
final class MoveTimes {
    static final long PROBE_MILLIS = 500;

    /** News counts as prompt if the device was known not to have moved this long ago. */
    static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(3 * PROBE_MILLIS);

    private static final int MOST_PROBES = 1000;

    /** The next ID and the time, as Twinlog was asked. */
    private record Probe(long id, long nanos) {}

    private final LongSupplier nextId;
    private final LongSupplier clock;
    private final Map<String, Long> moves = new ConcurrentHashMap<>();

    /** The latest that got each answer. */
    private final NavigableMap<Version, Probe> probes = new TreeMap<>();

    /** The first ID that may be from after a move which is older than every probe. */
    private long firstId;

    MoveTimes(LongSupplier nextId, LongSupplier clock) {
        this.nextId = nextId;
        this.clock = clock;
    }

    /**
     * The broker has read its journal, and has yet to route a message.
     *
     * @param inDoubt what {@link #firstInDoubt} gave, if its last run ended out of touch with Twinlog
     */
    synchronized void onStart(@Nullable Long inDoubt) {
        firstId = Objects.requireNonNullElseGet(inDoubt, nextId::getAsLong);
    }

    /** Gives what takes Twinlog's answer. One probe runs at a time. */
    Consumer<Version> beforeProbe() {
        Probe probe = new Probe(nextId.getAsLong(), clock.getAsLong());
        return version -> onAnswer(version, probe);
    }

    private synchronized void onAnswer(Version version, Probe probe) {
        // A restore may have lowered the version.
        probes.tailMap(version, true).clear();
        probes.put(version, probe);
        if (probes.size() > MOST_PROBES) {
            probes.pollFirstEntry();
        }
    }

    synchronized void onMoved(String clientId, Version at) {
        moves.putIfAbsent(clientId, firstLateAfter(at));
    }

    /** For news of a move that comes just now. */
    synchronized long firstLateAfter(Version move) {
        var before = probes.lowerEntry(move);
        return before == null
                ? firstId
                : clock.getAsLong() - before.getValue().nanos > PROMPT_NANOS
                        ? before.getValue().id
                        : nextId.getAsLong();
    }

    /** The first ID that may be from after the move. With no news, it may be older than every probe. */
    synchronized long firstLate(String clientId) {
        return moves.getOrDefault(clientId, firstId);
    }

    boolean hasNewsOf(String clientId) {
        return moves.containsKey(clientId);
    }

    void forget(String clientId) {
        moves.remove(clientId);
    }

    /** Messages before this ID are older than any move that Twinlog had yet to make at its last answer. */
    synchronized long firstInDoubt() {
        return probes.isEmpty() ? firstId : probes.lastEntry().getValue().id;
    }
}
