package io.twinlog.server.activity;

import io.twinlog.node.activity.ConnectionView;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The open connections, those with the most calls for their age first.
 *
 * @param missing why a node's connections are left out, by its name
 */
public record ClientList(long total, List<Client> clients, Map<String, String> missing) {
    public static final int MOST_LINES = 1000;

    /** Younger connections count as this old, or each would come first with its first call. */
    private static final double LEAST_AGE_MS = 10_000;

    public enum Protocol {
        BINARY,
        HTTP
    }

    /**
     * @param idleMs since its last call
     * @param work about how long its calls took, counted in rows read; zero for HTTP
     * @param heldBytes what its requests, waiting calls and unread answers take; zero for HTTP
     */
    public record Client(
            String client,
            String credential,
            String address,
            Protocol protocol,
            long ageMs,
            long idleMs,
            long calls,
            long work,
            long heldBytes) {
        static Client of(ConnectionView view, Protocol protocol, Viewer viewer) {
            return new Client(
                    viewer.clientOf(view.origin()),
                    view.origin().credential(),
                    view.origin().address(),
                    protocol,
                    TimeUnit.NANOSECONDS.toMillis(view.ageNanos()),
                    TimeUnit.NANOSECONDS.toMillis(Math.max(0, view.idleNanos())),
                    view.calls(),
                    view.work(),
                    view.heldBytes());
        }
    }

    static ClientList of(List<Client> clients, int limit) {
        return new ClientList(clients.size(), busiest(clients.stream(), limit), Map.of());
    }

    static ClientList merge(List<ClientList> ofNodes, Map<String, String> missing, int limit) {
        return new ClientList(
                ofNodes.stream().mapToLong(ClientList::total).sum(),
                busiest(ofNodes.stream().flatMap(list -> list.clients.stream()), limit),
                missing);
    }

    private static List<Client> busiest(Stream<Client> clients, int limit) {
        return clients.sorted(Comparator.comparingDouble(
                                (Client client) -> -client.calls / Math.max(LEAST_AGE_MS, (double) client.ageMs))
                        .thenComparing(Client::client))
                .limit(limit)
                .toList();
    }
}
