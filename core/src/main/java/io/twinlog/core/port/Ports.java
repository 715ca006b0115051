package io.twinlog.core.port;

import java.util.random.RandomGenerator;

/** Everything that one node is given. */
public record Ports(Clock clock, RandomGenerator random, PeerNetwork network, Store logStore, Store tableStore) {}
