package io.twinlog.faults.stage;

/** The kind of cluster that a scenario needs. A run starts one of each kind in turn. */
public enum Ground {
    /** Each node on a host of a private network, if the run has one. */
    PLAIN,
    /** On loopback, with a standby site and a link to it. */
    STANDBY,
    /** On loopback, in zones whose links can stall. */
    ZONES
}
