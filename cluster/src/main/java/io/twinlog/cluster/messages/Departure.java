package io.twinlog.cluster.messages;

/** How far a node has come with a planned stop. */
public enum Departure {
    NONE,
    /** It is to stop, and lets others go first. They may count on it to stay. */
    WISHED,
    /** It goes unless the others' next reports show that it cannot be spared. Nobody may count on it. */
    CLAIMED,
    /** It goes because every running node is to stop. */
    WITH_ALL
}
