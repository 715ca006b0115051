package io.twinlog.raft;

/** How a leader's new entries reach its followers. Each way asks less of the leader's link than the one before. */
public enum Delivery {
    /** The leader sends every entry to every follower. */
    DIRECT,
    /** Half of the followers pass entries on to the others. Those that the leader sends to still make a majority. */
    PAIRED,
    /** Each entry goes to one follower, which passes it on to the rest. They take turns, so every member sends one copy. */
    ROTATING;

    /** The copies of an entry that the leader sends. */
    int copies(int followers) {
        return switch (this) {
            case DIRECT -> followers;
            case PAIRED -> (followers + 1) / 2;
            case ROTATING -> 1;
        };
    }
}
