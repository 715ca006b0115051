package io.twinlog.simulation.world;

/** What may stand in front of a host, between it and the other nodes. */
public enum Proxy {
    NONE,
    /** Makes connections of its own to the host, so the two ends see different addresses. */
    ORDINARY,
    /** Makes them from the caller's address and port, so neither end can see that it is there. */
    TRANSPARENT,
    /** A service router. It rewrites addresses, and passes on all else as it is. */
    ROUTER;

    boolean rewritesAddresses() {
        return this == ORDINARY || this == ROUTER;
    }

    /** Such a proxy's own kernel closes the connections when the proxy dies. */
    boolean endsConnections() {
        return this == ORDINARY || this == TRANSPARENT;
    }
}
