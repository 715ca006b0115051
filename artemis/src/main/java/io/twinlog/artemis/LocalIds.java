package io.twinlog.artemis;

import io.twinlog.broker.ConnectionListener;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The order in which one broker's connections with the same client ID get to Artemis. It too closes the older of two, but goes
 * by the order in which its threads get to them. So a connection has its turn only once the earlier ones are gone.
 */
final class LocalIds {
    /**
     * @param gone completes once Artemis is done with this connection and all before it
     * @param released completes once Twinlog too has forgotten it
     */
    record Place(Turnstile holder, Version admittedAt, CompletableFuture<?> gone, CompletableFuture<?> released) {}

    private final Map<String, Place> latest = new HashMap<>();

    /** The connections that wait for each ID, oldest first, until they or later ones are admitted. */
    private final Map<String, List<Turnstile>> waiting = new HashMap<>();

    /** The IDs whose stored sessions no connection may touch yet. */
    private final Map<String, CompletableFuture<?>> reserved = new HashMap<>();

    /** See {@link io.twinlog.broker.EndedSessions.Shelf#reserve}. Only one thread may call it. */
    synchronized boolean reserve(String clientId, CompletableFuture<?> until, Runnable onceFree) {
        Place place = latest.get(clientId);
        if (place != null && !place.gone.isDone()) {
            var unused = place.gone.thenRun(onceFree);
            return false;
        }
        reserved.put(clientId, until);
        var unused = until.thenRun(() -> free(clientId));
        return true;
    }

    private synchronized void free(String clientId) {
        reserved.remove(clientId);
    }

    synchronized void arrive(String clientId, Turnstile holder, CompletableFuture<?> ended) {
        waiting.computeIfAbsent(clientId, first -> new ArrayList<>(1)).add(holder);
        var unused = ended.thenRun(() -> stopWaiting(clientId, holder, false));
    }

    /** Whether a connection that came after this waiting one has been admitted. That one may be gone again. */
    synchronized boolean isOvertaken(String clientId, Turnstile holder) {
        return !waiting.getOrDefault(clientId, List.of()).contains(holder);
    }

    private synchronized void stopWaiting(String clientId, Turnstile holder, boolean overtakes) {
        waiting.computeIfPresent(clientId, (id, line) -> {
            int place = line.indexOf(holder);
            if (place >= 0) {
                line.subList(overtakes ? 0 : place, place + 1).clear();
            }
            return line.isEmpty() ? null : line;
        });
    }

    synchronized boolean has(String clientId) {
        return waiting.containsKey(clientId) || latest.containsKey(clientId);
    }

    synchronized Optional<Place> latest(String clientId) {
        return Optional.ofNullable(latest.get(clientId));
    }

    /**
     * Displaces the earlier connection, and completes when it is this one's turn. Empty if a later one has the ID,
     * or an open one of another user whose row was missing, as just after a reset.
     *
     * @param ended completes once Artemis is done with this connection
     */
    synchronized Optional<CompletableFuture<?>> queue(
            String clientId,
            Turnstile holder,
            Version admittedAt,
            CompletableFuture<?> ended,
            CompletableFuture<?> released) {
        stopWaiting(clientId, holder, !admittedAt.equals(Version.ZERO));
        Place other = latest.get(clientId);
        if (other != null && (other.admittedAt.compareTo(admittedAt) >= 0 || keepsOut(other.holder, holder))) {
            return Optional.empty();
        }
        // An ID is reserved only once its earlier connections are gone.
        CompletableFuture<?> turn = other == null || other.gone.isDone()
                ? reserved.getOrDefault(clientId, CompletableFuture.completedFuture(true))
                : other.gone;
        Place place = new Place(holder, admittedAt, CompletableFuture.allOf(turn, ended), released);
        latest.put(clientId, place);
        var unused = place.gone.runAfterBoth(released, () -> forget(clientId, place));
        if (other != null) {
            other.holder.onClose(ConnectionListener.Why.DISPLACED);
        }
        return Optional.of(turn);
    }

    private static boolean keepsOut(Turnstile owner, Turnstile newcomer) {
        return owner.isOpen() && !newcomer.claimant().mayDisplace(owner.claimant());
    }

    private synchronized void forget(String clientId, Place place) {
        latest.remove(clientId, place);
    }
}
