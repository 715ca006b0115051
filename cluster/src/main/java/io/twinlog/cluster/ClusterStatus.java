package io.twinlog.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one node sees it. What it says of other seats is up to a second old.
 *
 * @param clusterId zero until this node belongs to a cluster
 * @param epoch zero until the first has begun
 * @param resetAtMillis the wall-clock time at which the epoch began
 * @param waitingFor in one line, why this node is not ready; empty if it is
 * @param awaitedSeats the absent seats that the cluster waits for, if declaring them lost would end the wait
 * @param outgoingSeats while seats change, the names of the old ones; otherwise none
 * @param mayLoseOne whether both groups keep their majority if any one more node goes down
 * @param windowBytes the memory that this node's window of the memory log takes
 * @param replicaSource on a read replica, the node that feeds it
 */
public record ClusterStatus(
        String node,
        long clusterId,
        boolean ready,
        long epoch,
        long resetAtMillis,
        String resetCause,
        String waitingFor,
        List<String> awaitedSeats,
        Log disk,
        Log memory,
        List<SeatStatus> seats,
        List<String> outgoingSeats,
        boolean mayLoseOne,
        long windowBytes,
        @Nullable String replicaSource,
        LinkStatus links) {

    /** This node's view of one log. The leader is a seat's name. */
    public record Log(@Nullable String leader, long term, long lastIndex, long commitIndex, long appliedIndex) {}

    /** A lag is the number of entries that the seat has yet to apply, or for the disk log to flush, behind the seat that is furthest on. The limit of its memory tables is zero if it is not known. */
    public record SeatStatus(
            String name,
            String address,
            Contact contact,
            Role disk,
            long diskLag,
            Role memory,
            long memoryLag,
            long tableLimitBytes) {}

    public enum Contact {
        HEARD,
        /** Connections to it are refused, by its host or by a firewall. */
        REFUSING,
        /** It may be down, frozen or cut off. */
        SILENT
    }

    public enum Role {
        UNKNOWN,
        /** It is opening its disk, having it checked, or waiting for a cluster or an epoch. */
        STARTING,
        COPYING,
        LEARNER,
        VOTER,
        LEADER,
        /** Its disk is full, or does not finish its writes. */
        STALLED
    }
}
