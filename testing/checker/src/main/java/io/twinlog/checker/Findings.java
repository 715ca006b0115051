package io.twinlog.checker;

import io.twinlog.checker.history.Evidence;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts anomalies, and keeps of each kind the first with the smallest witness. */
final class Findings {
    private final Map<Anomaly.Kind, Anomaly> smallest = new EnumMap<>(Anomaly.Kind.class);
    private int count;

    void add(Anomaly.Kind kind, String summary, Evidence... witness) {
        add(kind, summary, List.of(witness));
    }

    void add(Anomaly.Kind kind, String summary, List<? extends Evidence> witness) {
        count++;
        Anomaly known = smallest.get(kind);
        if (known == null || witness.size() < known.witness().size()) {
            smallest.put(
                    kind,
                    new Anomaly(
                            kind,
                            summary,
                            witness.stream().map(Evidence::toString).toList()));
        }
    }

    Report report(int transactions, long operations) {
        return new Report(transactions, operations, List.copyOf(smallest.values()), count);
    }
}
