package io.twinlog.server.engine;

import io.twinlog.protocol.Request;
import io.twinlog.server.manager.Link;
import io.twinlog.server.port.Arrival;
import io.twinlog.server.transactions.BoundCall;
import java.util.ArrayList;
import java.util.List;

/** Requests that are held back until there are enough, from however many connections, to look ahead over. */
final class Arrivals {
    /** Their rows fit one core's cache, and running them takes several times as long as a hand-over between cores. */
    private static final int PART = 128;

    /** In steps: a couple of milliseconds of work, after which the transport must be able to end the pass. */
    private static final int FULL_WEIGHT = 12_000;

    /** Nothing is known of the size of a call that is not bound. */
    private static final int UNBOUND_WEIGHT = FULL_WEIGHT / 32;

    private final List<Link> links = new ArrayList<>();
    private final List<Arrival> requests = new ArrayList<>();
    private int weight;

    void add(Link link, Arrival arrival) {
        links.add(link);
        requests.add(arrival);
        weight += arrival instanceof BoundCall call
                ? call.weight()
                : arrival.request() instanceof Request.Call ? UNBOUND_WEIGHT : 1;
    }

    boolean isFull() {
        return weight >= FULL_WEIGHT;
    }

    int parts() {
        return Math.ceilDiv(requests.size(), PART);
    }

    List<Arrival> requests(int part) {
        return partOf(requests, part);
    }

    List<Link> links(int part) {
        return partOf(links, part);
    }

    private static <T> List<T> partOf(List<T> all, int part) {
        return all.subList(part * PART, Math.min(all.size(), (part + 1) * PART));
    }
}
