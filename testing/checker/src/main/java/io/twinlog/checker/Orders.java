package io.twinlog.checker;

import io.twinlog.checker.Graph.Reason;
import io.twinlog.checker.history.Call;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The two orders that any serial order must respect: real time, and the versions that the store gave out. */
final class Orders {
    private record Event(long time, boolean answer, int transaction) {}

    private record Place(Stamp stamp, boolean reader, int transaction) {}

    private Orders() {}

    static void addRealTime(List<Transaction> transactions, Graph graph) {
        List<Event> events = new ArrayList<>();
        for (int number = 0; number < transactions.size(); number++) {
            Transaction transaction = transactions.get(number);
            if (transaction.style() != Transaction.Style.STALE_READ) {
                events.add(new Event(transaction.call().start(), false, number));
            }
            if (transaction.call().verdict().observes()) {
                events.add(new Event(transaction.call().end(), true, number));
            }
        }
        events.sort(Comparator.comparingLong(Event::time).thenComparing(Event::answer));
        Chain instants = new Chain(graph, Reason.REAL_TIME);
        for (Event event : events) {
            if (event.answer()) {
                instants.advance();
                instants.comesAfter(event.transaction());
            } else {
                instants.comesBefore(event.transaction());
            }
        }
    }

    static void addVersions(List<Transaction> transactions, Writes writes, Graph graph, Findings findings) {
        Map<Long, List<Integer>> byEpoch = new TreeMap<>();
        for (int number = 0; number < transactions.size(); number++) {
            if (writes.epochOf(number) != 0) {
                byEpoch.computeIfAbsent(writes.epochOf(number), _ -> new ArrayList<>())
                        .add(number);
            }
        }
        Chain chain = new Chain(graph, Reason.VERSION);
        for (List<Integer> epoch : byEpoch.values()) {
            List<Place> places = new ArrayList<>();
            List<Integer> anywhere = new ArrayList<>();
            for (int number : epoch) {
                Call call = transactions.get(number).call();
                if (call.verdict().observes() && call.stamp().exact()) {
                    places.add(new Place(call.stamp(), !Writes.changesRows(transactions.get(number)), number));
                } else {
                    anywhere.add(number);
                }
            }
            places.sort(Comparator.comparing(Place::stamp).thenComparing(Place::reader));
            anywhere.forEach(chain::comesBefore);
            addPlaces(places, chain, transactions, findings);
            chain.advance();
            anywhere.forEach(chain::comesAfter);
        }
    }

    /** A reader has the version of the last write before it. Readers that share one are in no order. */
    private static void addPlaces(List<Place> places, Chain chain, List<Transaction> transactions, Findings findings) {
        for (int from = 0, to = 0; from < places.size(); from = to) {
            Place first = places.get(from);
            while (to < places.size()
                    && places.get(to).stamp().equals(first.stamp())
                    && places.get(to).reader() == first.reader()) {
                to++;
            }
            List<Place> equals = places.subList(from, to);
            if (!first.reader() && equals.size() > 1) {
                findings.add(
                        Anomaly.Kind.VERSION_ORDER,
                        "two writers share a version",
                        transactions.get(first.transaction()),
                        transactions.get(equals.get(1).transaction()));
            }
            equals.forEach(place -> chain.comesBefore(place.transaction()));
            chain.advance();
            equals.forEach(place -> chain.comesAfter(place.transaction()));
        }
    }

    /** A line of anonymous nodes. */
    private static final class Chain {
        private final Graph graph;
        private final Reason reason;
        private int current;

        Chain(Graph graph, Reason reason) {
            this.graph = graph;
            this.reason = reason;
            current = graph.addAnonymous();
        }

        void advance() {
            int next = graph.addAnonymous();
            graph.add(current, next, reason, null);
            current = next;
        }

        void comesBefore(int transaction) {
            graph.add(current, transaction, reason, null);
        }

        void comesAfter(int transaction) {
            graph.add(transaction, current, reason, null);
        }
    }
}
