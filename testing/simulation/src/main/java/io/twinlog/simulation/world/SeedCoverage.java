package io.twinlog.simulation.world;

/** Coverage marks of the simulator's own faults and workloads. */
public enum SeedCoverage {
    NODE_UPGRADED,
    NODE_MOVED,
    SEVERAL_OLD_DISKS,
    MEMORY_TABLES_FULL,
    CLOCKS_DRIFT,
    SEATS_DECLARED_LOST,
    MOST_DISKS_PUT_BACK,
    LOST_SEAT_RETURNED,

    DEVICE_RESTORED,
    TOPIC_MATCHED,
    TOPIC_ROWS_WATCHED,
    ROW_EXPIRED,
    KEYED_ANSWER_REPEATED,
    MEMORY_ROW_READ_AHEAD,
    DISK_ROW_READ_AHEAD
}
