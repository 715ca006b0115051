package io.twinlog.simulation.faults;

/** Each seed uses some of these. With all at once, the drastic ones would hide what the subtle ones can find. */
public enum FaultKind {
    KILL,
    POWER_LOSS,
    /** The host is back from a loss of power, and refuses connections, some time before the node is. */
    REBOOT,
    HAND_OVER,
    FREEZE,
    BUSY_HOST,
    CLOCK_JUMP,
    /** Both clocks of some machines run slow, by less than the tenth that leases allow for. */
    CLOCK_DRIFT,
    PARTITION,
    REJECTING_FIREWALL,
    /** A proxy or service router is put in front of some nodes, and later dies. */
    PROXY_DEATH,
    BLOCKED_LANE,
    /** A follower fails when it has passed entries to only some of the others, and the leader may fail with it. */
    FAILING_RELAY,
    DROPPED_CONNECTIONS,
    BAD_LINKS,
    /** For long enough that a leader leaves, a machine has delay, loss or a narrow link, or wakes late. */
    SICK_MACHINE,
    SLOW_DISK,
    HUNG_DISK,
    FULL_DISK,
    EMPTY_DISK,
    CORRUPT_DISK,
    OLD_DISK,
    /** An old disk comes back among nodes that missed what it has lost, and all the others are cut off. */
    HIDDEN_WITNESSES,
    CLIENT_TROUBLE,
    FULL_TABLES,
    SEAT_CHANGE,
    /** A seat goes to another address, with its disk or without. */
    SEAT_MOVE,
    DECLARED_LOST,
    /** Every machine loses power. A majority goes on by the operator's word, and the others return later. */
    LOST_SEATS_RETURN,
    /** Each node is killed at the very moment that the one before is up again. */
    ROLLING_RESTART,
    /** The leader works on while some of its appends are lost, and then fails. */
    DOOMED_LEADER,
    /** The leader is cut off with some of the clients, and does not know it yet. */
    DEPOSED_LEADER
}
