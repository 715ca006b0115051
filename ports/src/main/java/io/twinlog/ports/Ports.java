package io.twinlog.ports;

import java.util.random.RandomGenerator;

/** Everything that one node is given. */
public record Ports(
        Clock clock, RandomGenerator random, PeerNetwork network, Store logStore, Store tableStore, HeapGauge heap) {
    /** For a node that must not depend on the heap of its process. */
    public Ports(Clock clock, RandomGenerator random, PeerNetwork network, Store logStore, Store tableStore) {
        this(clock, random, network, logStore, tableStore, HeapGauge.NONE);
    }
}
