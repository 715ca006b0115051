package io.twinlog.cluster.roles;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.memorylog.MemorySource;
import io.twinlog.cluster.messages.PeerMessage;

/** A node's way of taking part in its cluster. */
sealed interface Participant extends MemorySource.Origin permits SeatedNode, ReadReplica {
    void onMessage(String from, PeerMessage message);

    void onConnected(String address);

    void onDisconnected(String address, boolean refused);

    /** Does what is due, and returns the time at which it next has work. */
    long poll();

    /** See {@link Logs#following}. */
    boolean following();

    /** See {@link Logs#isOnProbation}. */
    default boolean isOnProbation() {
        return false;
    }

    /** See {@link Logs#rebuildMemory}. */
    void rebuildMemory();

    /** Why this node is not ready, in one line; empty if it is. */
    String waitingFor();

    ClusterStatus status();
}
