package io.twinlog.node.sessions;

import java.util.function.BooleanSupplier;

/** What a parked call waits for. */
sealed interface Wait {
    /** Proof that a follower's tables are current. */
    record Proof() implements Wait {}

    record Lock() implements Wait {}

    record DiskRead() implements Wait {}

    /** A node to spare, for a call that may have ended another. */
    record SpareNode() implements Wait {}

    /** The node's one permit for large runs. */
    record TurnToRun() implements Wait {}

    record RoomForAnswer(int bytes) implements Wait {}

    record DiskLog() implements Wait {}

    /**
     * Room for a disk commit's result.
     *
     * @param hasCome it throws a {@link io.twinlog.protocol.Failure} if the room will not come
     */
    record RoomForResult(int bytes, BooleanSupplier hasCome) implements Wait {}

    /** As an error message says it. */
    default String describe() {
        return switch (this) {
            case Proof _ -> "the lock manager's word";
            case Lock _ -> "a lock";
            case DiskRead _ -> "a disk read";
            case SpareNode _ -> "a node to spare, since it is heavy and another node ended under it";
            case TurnToRun _ -> "its turn to run";
            case RoomForAnswer _ -> "room for its answer";
            case DiskLog _, RoomForResult _ -> "the disk log";
        };
    }
}
