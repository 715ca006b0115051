package io.twinlog.core.engine;

import io.twinlog.core.manager.Link;
import io.twinlog.core.port.Arrival;
import io.twinlog.core.transactions.Lookahead;
import java.util.ArrayList;
import java.util.List;

/** Requests that are held back until there are enough, from however many connections, to look ahead over. */
final class ArrivalBatch {
    final List<Link> links = new ArrayList<>();
    final List<Arrival> arrivals = new ArrayList<>();

    /** Returns true if that makes a full batch. */
    boolean add(Link link, Arrival arrival) {
        links.add(link);
        arrivals.add(arrival);
        return arrivals.size() == Lookahead.BATCH;
    }

    void clear() {
        links.clear();
        arrivals.clear();
    }
}
