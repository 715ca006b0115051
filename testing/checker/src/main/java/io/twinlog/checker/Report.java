package io.twinlog.checker;

import java.util.List;
import java.util.stream.Collectors;

/**
 * The verdict on a history.
 *
 * @param anomalies the smallest of each kind
 * @param found how many there were in all
 */
public record Report(int transactions, long operations, List<Anomaly> anomalies, int found) {
    public boolean passed() {
        return anomalies.isEmpty();
    }

    @Override
    public String toString() {
        return "%,d transactions, %,d operations, %,d anomalies".formatted(transactions, operations, found)
                + anomalies.stream().map(anomaly -> "\n" + anomaly).collect(Collectors.joining());
    }
}
