package io.twinlog.cluster;

import io.twinlog.ports.FeatureLevel;
import java.time.Duration;
import java.util.List;

/**
 * How one node takes part in its cluster.
 *
 * @param self this node's name, and the address at which others reach it
 * @param seats whom to found a cluster with, or to ask for it. Once there is a cluster, its own list decides who sits.
 * @param replica whether this is a read replica, which has no seat, no vote and nothing on disk
 * @param diskRestored the operator's word that this disk is an old copy, so that it must give up its vote and rejoin
 * @param epochAbove the operator's word that no higher epoch has been used, or zero
 * @param trustDisks whether a restarted disk that no seat in reach exposes counts at once, so that any majority of intact
 *     disks recovers unattended. It is off because a disk that is put back in secret can then lose commits. Turn it on
 *     where no disk is ever put back without {@code diskRestored}. See {@code journal/restarted-disks.md}.
 * @param highestLevel the highest feature level that this node follows. The cluster's does not rise above it.
 */
public record ClusterSettings(
        Seat self,
        List<Seat> seats,
        boolean replica,
        boolean diskRestored,
        long epochAbove,
        boolean trustDisks,
        Timing timing,
        Loss loss,
        Sizes sizes,
        Links links,
        int highestLevel) {

    /**
     * @param silence how long a leader may be silent before it is replaced; heartbeats come four times as often
     * @param diskStall how long a flush of the disk log may take before its leader hands over
     */
    public record Timing(Duration silence, Duration diskStall) {
        public static final Timing DEFAULT = new Timing(Duration.ofMillis(400), Duration.ofSeconds(1));

        /** A host that may be slow to answer may be as slow to flush. A shorter silence makes no disk quicker. */
        public static Timing forSilence(Duration silence) {
            Duration inProportion = silence.multipliedBy(5).dividedBy(2);
            return new Timing(
                    silence, inProportion.compareTo(DEFAULT.diskStall) > 0 ? inProportion : DEFAULT.diskStall);
        }
    }

    /**
     * When a silent seat counts as having lost its memory. Zero means never.
     *
     * @param afterSilence for how long it must be silent while the memory log has no leader. This is no evidence: it may
     *     wipe memory tables that a cut-off majority still holds.
     */
    public record Loss(Duration afterSilence) {
        public static final Loss DEFAULT = new Loss(Duration.ZERO);
    }

    /**
     * @param windowBytes the applied entries of the memory log that are kept, off the heap
     * @param appendBytes the entries in one message, unless a single one is larger
     * @param inFlightBytes what a follower may be sent beyond its acknowledgements, in each log
     * @param diskLogBytes the entries of the disk log that are kept behind the table store, for nodes that are away. The
     *     default leaves room, in the 512 MiB that the manual gives the log, for the steps in which it is cut and for its other files
     * @param tableFlushBytes how much of the disk log is applied between flushes of the table store, and so replayed at most
     *     on a restart
     * @param checkpointBytesPerSecond the rate at which a joiner fetches the disk tables
     */
    public record Sizes(
            long windowBytes,
            int appendBytes,
            int inFlightBytes,
            long diskLogBytes,
            long tableFlushBytes,
            long checkpointBytesPerSecond) {
        public static final Sizes DEFAULT = new Sizes(192 << 20, 1 << 20, 8 << 20, 416 << 20, 24 << 20, 200 << 20);

        public Sizes withWindowBytes(long bytes) {
            return new Sizes(
                    bytes, appendBytes, inFlightBytes, diskLogBytes, tableFlushBytes, checkpointBytesPerSecond);
        }

        public Sizes withDiskLogBytes(long bytes) {
            return new Sizes(windowBytes, appendBytes, inFlightBytes, bytes, tableFlushBytes, checkpointBytesPerSecond);
        }
    }

    /**
     * @param rack where this node stands; empty if that is not known
     * @param directBytesPerSecond how much of the memory log it may send itself, before the followers pass it on instead
     * @param compresses whether it compresses the logs for other racks. That saves bytes which clouds charge for. It is off
     *     because the leader's loop pays for it, so turn it on where that has time to spare. See {@code journal/direct-delivery.md}.
     */
    public record Links(String rack, long directBytesPerSecond, boolean compresses) {
        /**
         * As {@code directBytesPerSecond}, this makes the node send every entry itself, however narrow its link proves
         * to be.
         */
        public static final long UNLIMITED = Long.MAX_VALUE;

        /** Relays add a hop to each commit, so by default a leader sends directly as much as a gigabit link carries. */
        public static final Links DEFAULT = new Links("", 125_000_000, false);

        public Links {
            if (!rack.matches("[A-Za-z0-9._-]{0,64}")) {
                throw new IllegalArgumentException("a rack's name has at most 64 letters, digits, '.', '_' or '-'");
            }
        }

        public Links inRack(String name) {
            return new Links(name, directBytesPerSecond, compresses);
        }

        /** @param name auto, compressed, direct or rotating */
        public Links withDelivery(String name) {
            return new Links(
                    rack,
                    switch (name) {
                        case "auto", "compressed" -> DEFAULT.directBytesPerSecond;
                        case "direct" -> UNLIMITED;
                        case "rotating" -> 0;
                        default -> throw new IllegalArgumentException("give auto, compressed, direct or rotating");
                    },
                    name.equals("compressed"));
        }

        public Links withAllowance(long bytesPerSecond) {
            return new Links(rack, bytesPerSecond, compresses);
        }
    }

    public ClusterSettings {
        seats = Seat.checkedList(seats);
        if (highestLevel < FeatureLevel.LOWEST_LIVE || highestLevel > FeatureLevel.HIGHEST) {
            throw new IllegalArgumentException("the feature level must be from " + FeatureLevel.LOWEST_LIVE + " to "
                    + FeatureLevel.HIGHEST + ", since this release runs at no other");
        }
        if (replica == Seat.names(seats).contains(self.name())) {
            throw new IllegalArgumentException(
                    replica
                            ? "the replica " + self.name() + " has a seat's name"
                            : self.name() + " is not among the seats");
        }
    }

    /** The default settings of the node in the named seat. */
    public static ClusterSettings defaults(String name, List<Seat> seats) {
        Seat self = seats.stream()
                .filter(seat -> seat.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(name + " is not among the seats"));
        return new ClusterSettings(
                self,
                seats,
                false,
                false,
                0,
                false,
                Timing.DEFAULT,
                Loss.DEFAULT,
                Sizes.DEFAULT,
                Links.DEFAULT,
                FeatureLevel.HIGHEST);
    }

    public static ClusterSettings forReplica(Seat self, List<Seat> seats) {
        return new ClusterSettings(
                self,
                seats,
                true,
                false,
                0,
                false,
                Timing.DEFAULT,
                Loss.DEFAULT,
                Sizes.DEFAULT,
                Links.DEFAULT,
                FeatureLevel.HIGHEST);
    }

    public String name() {
        return self.name();
    }

    public ClusterSettings withDiskRestored(boolean restored) {
        return new ClusterSettings(
                self, seats, replica, restored, epochAbove, trustDisks, timing, loss, sizes, links, highestLevel);
    }

    public ClusterSettings withEpochAbove(long bound) {
        return new ClusterSettings(
                self, seats, replica, diskRestored, bound, trustDisks, timing, loss, sizes, links, highestLevel);
    }

    public ClusterSettings withTrustDisks(boolean trusted) {
        return new ClusterSettings(
                self, seats, replica, diskRestored, epochAbove, trusted, timing, loss, sizes, links, highestLevel);
    }

    public ClusterSettings with(Timing changed) {
        return new ClusterSettings(
                self, seats, replica, diskRestored, epochAbove, trustDisks, changed, loss, sizes, links, highestLevel);
    }

    public ClusterSettings with(Loss changed) {
        return new ClusterSettings(
                self,
                seats,
                replica,
                diskRestored,
                epochAbove,
                trustDisks,
                timing,
                changed,
                sizes,
                links,
                highestLevel);
    }

    public ClusterSettings with(Sizes changed) {
        return new ClusterSettings(
                self, seats, replica, diskRestored, epochAbove, trustDisks, timing, loss, changed, links, highestLevel);
    }

    public ClusterSettings with(Links changed) {
        return new ClusterSettings(
                self, seats, replica, diskRestored, epochAbove, trustDisks, timing, loss, sizes, changed, highestLevel);
    }

    public ClusterSettings withSeats(List<Seat> changed) {
        return new ClusterSettings(
                self, changed, replica, diskRestored, epochAbove, trustDisks, timing, loss, sizes, links, highestLevel);
    }

    public ClusterSettings withHighestLevel(int level) {
        return new ClusterSettings(
                self, seats, replica, diskRestored, epochAbove, trustDisks, timing, loss, sizes, links, level);
    }
}
