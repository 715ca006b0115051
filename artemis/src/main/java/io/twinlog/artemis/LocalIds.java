package io.twinlog.artemis;

import io.twinlog.protocol.Version;
import io.twinlog.registry.Loss;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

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

    synchronized Optional<Place> latest(String clientId) {
        return Optional.ofNullable(latest.get(clientId));
    }

    /**
     * Displaces the earlier connection, and completes when it is this one's turn. Empty if a later one has the ID.
     *
     * @param ended completes once Artemis is done with this connection
     */
    synchronized Optional<CompletableFuture<?>> queue(
            String clientId,
            Turnstile holder,
            Version admittedAt,
            CompletableFuture<?> ended,
            CompletableFuture<?> released) {
        Place other = latest.get(clientId);
        if (other != null && other.admittedAt.compareTo(admittedAt) >= 0) {
            return Optional.empty();
        }
        return Optional.of(take(clientId, holder, admittedAt, ended, released));
    }

    /**
     * Like {@link #queue}, for a client that has left and needs the session of the connection before it. Empty if that one is not
     * to be displaced.
     */
    synchronized Optional<CompletableFuture<?>> queueForSession(
            String clientId, Turnstile holder, Predicate<Turnstile> mayGo, CompletableFuture<?> ended) {
        return latest(clientId)
                .filter(other -> mayGo.test(other.holder))
                .map(other -> take(
                        clientId, holder, other.admittedAt, ended, CompletableFuture.allOf(other.released, ended)));
    }

    private CompletableFuture<?> take(
            String clientId,
            Turnstile holder,
            Version admittedAt,
            CompletableFuture<?> ended,
            CompletableFuture<?> released) {
        Place other = latest.get(clientId);
        CompletableFuture<?> turn = other == null ? CompletableFuture.completedFuture(true) : other.gone;
        Place place = new Place(holder, admittedAt, CompletableFuture.allOf(turn, ended), released);
        latest.put(clientId, place);
        var unused = place.gone.runAfterBoth(released, () -> forget(clientId, place));
        if (other != null) {
            other.holder.dismiss(Loss.DISPLACED);
        }
        return turn;
    }

    private synchronized void forget(String clientId, Place place) {
        latest.remove(clientId, place);
    }
}
