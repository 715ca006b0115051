package io.twinlog.ports;

/** Each lane to a peer has its own connection and queue, so that none can hold up another. */
public enum Lane {
    /** Heartbeats, votes, polls: small and urgent. */
    CONTROL,
    MEMORY_LOG,
    DISK_LOG,
    /** Copies, checkpoints and the feeds of read replicas. */
    BULK
}
