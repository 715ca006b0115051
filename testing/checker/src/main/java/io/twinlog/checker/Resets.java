package io.twinlog.checker;

import io.twinlog.checker.history.Downtime;
import io.twinlog.checker.history.Seating;
import io.twinlog.checker.history.Transaction;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The epoch changes only after an instant at which too few seats were up to make a majority. */
final class Resets {
    /** The answers that bound an epoch in time. */
    private record Span(Transaction firstAnswered, Transaction lastStarted) {
        Span and(Span other) {
            return new Span(
                    firstAnswered.call().end() <= other.firstAnswered.call().end()
                            ? firstAnswered
                            : other.firstAnswered,
                    lastStarted.call().start() >= other.lastStarted.call().start() ? lastStarted : other.lastStarted);
        }

        /** Whatever ended this epoch was still going on then. */
        long aliveAt() {
            return Math.min(firstAnswered.call().end(), lastStarted.call().start());
        }
    }

    private Resets() {}

    static void check(
            List<Transaction> transactions, List<Seating> seatings, List<Downtime> downtimes, Findings findings) {
        Map<Long, Span> epochs = new TreeMap<>();
        for (Transaction transaction : transactions) {
            if (transaction.call().verdict().observes() && transaction.style() != Transaction.Style.STALE_READ) {
                epochs.merge(transaction.call().epoch(), new Span(transaction, transaction), Span::and);
            }
        }
        Span before = null;
        for (Span after : epochs.values()) {
            if (before != null) {
                long from = before.aliveAt();
                long until = after.firstAnswered().call().end();
                if (seatings.stream().noneMatch(seating -> lostMajority(seating, downtimes, from, until))) {
                    findings.add(
                            Anomaly.Kind.RESET_WITHOUT_CAUSE,
                            "the epoch changed, though a majority was up all along",
                            before.lastStarted(),
                            after.firstAnswered());
                }
            }
            before = after;
        }
    }

    private static boolean lostMajority(Seating seating, List<Downtime> downtimes, long from, long until) {
        long first = Math.max(from, seating.from());
        long last = Math.min(until, seating.until());
        int seats = seating.seats().size();
        // The count of seats that are down rises only when a downtime begins.
        return Stream.concat(Stream.of(first), downtimes.stream().map(Downtime::from))
                .filter(instant -> first <= instant && instant <= last)
                .anyMatch(instant -> seats - downAt(instant, seating, downtimes) <= seats / 2);
    }

    private static long downAt(long instant, Seating seating, List<Downtime> downtimes) {
        return downtimes.stream()
                .filter(downtime -> downtime.from() <= instant && instant <= downtime.until())
                .map(Downtime::seat)
                .filter(seating.seats()::contains)
                .distinct()
                .count();
    }
}
