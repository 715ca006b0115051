package io.twinlog.workload;

import java.time.Duration;
import java.util.Set;

/**
 * @param tablePrefix begins the name of each table; the tables must be new
 * @param actors how many transactions are open at once, at most
 * @param meanPause what an actor waits between two transactions
 */
public record WorkloadSettings(String tablePrefix, int actors, Duration meanPause, Set<Feature> features) {
    /** What is tried beside one-shot transactions. */
    public enum Feature {
        INTERACTIVE,
        /** Reads served by any node, stale ones included. */
        LOCAL_READS,
        INDEXES,
        WATCHES,
        LEASES
    }

    public WorkloadSettings {
        features = Set.copyOf(features);
    }

    boolean has(Feature feature) {
        return features.contains(feature);
    }
}
