package io.twinlog.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node sends to a client. */
public sealed interface Reply {
    /**
     * Answers {@link Request.Hello}. The cluster id is zero until the cluster is founded. It comes again, unasked, when the
     * seats may have changed.
     *
     * @param address the node's own, as the cluster knows it. It may be empty
     * @param site from version 6, if the cluster is blank, or one of a pair of sites. Those share the cluster id
     */
    record Welcome(
            int version,
            long clusterId,
            String node,
            List<String> seatAddresses,
            String address,
            @Nullable Site site) implements Reply {
        /** @param isBlank it has no other site and no tables yet, so it may be one that waits to become a standby */
        public record Site(long id, long epoch, boolean isBlank) {}

        public Welcome(int version, long clusterId, String node, List<String> seatAddresses, String address) {
            this(version, clusterId, node, seatAddresses, address, null);
        }

        public Welcome(int version, long clusterId, String node, List<String> seatAddresses) {
            this(version, clusterId, node, seatAddresses, "");
        }
    }

    /**
     * The node closes the connection after this.
     *
     * @param siteId from version 7, the own id of a cluster that does not know the token. Otherwise zero
     * @param primaryOf with that, the id that its pair shares, if it is the primary of one. Otherwise zero
     */
    record Rejected(ErrorCode code, String message, long siteId, long primaryOf) implements Reply {
        public Rejected(ErrorCode code, String message) {
            this(code, message, 0, 0);
        }
    }

    /**
     * The session is the version at which it was entered in the log, so it differs once it has been lost.
     *
     * @param forcedEpoch from version 7. The last forced switch of sites began the epochs above it. Zero if there was none
     */
    record Attached(long attempt, long registration, Version session, long diskPosition, long forcedEpoch)
            implements Reply {
        public Attached(long attempt, long registration, Version session, long diskPosition) {
            this(attempt, registration, session, diskPosition, 0);
        }
    }

    /**
     * This node is not, or no longer, the lock manager for this connection. No call that is not {@link Command.Local}
     * is answered until the next attach. A node sends it again, unasked, when it learns of a new leader.
     *
     * @param leaderAddress where to try, or empty
     * @param reason for the error message, should the wait outlast a deadline
     */
    record Detached(long epoch, String leaderAddress, String reason) implements Reply {}

    /** Sent before any reply that needs it. Replies on their way may still name a table that it lacks. */
    record SchemaChanged(Schema schema) implements Reply {}

    /** Tells of a new schema as an edit of the last one that this connection was sent. */
    record SchemaEdited(SchemaEdit edit) implements Reply {}

    /** The node had no room for this prepared program. Calls that name it are refused, and should send it whole. */
    record Unprepared(int id) implements Reply {}

    /**
     * @param position the transaction's own if it wrote; otherwise that of the last write before it
     * @param counterpart as in {@link Version}. It is sent from version 6
     */
    record Done(long sequence, long epoch, long position, long counterpart, byte[] result) implements Reply {
        public Done(long sequence, long epoch, long position, byte[] result) {
            this(sequence, epoch, position, 0, result);
        }
    }

    /**
     * From version 5. It comes just before a {@link Done} that is given again from its record, and has those of its tables that
     * have changed since, as they were. A node leaves it out if it does not know them, or if the connection is congested.
     * One with no tables comes while a keyed disk commit waits for its version, and says only that the call has committed.
     */
    record AnswerTables(long sequence, Schema tables) implements Reply {}

    record Failed(long sequence, long epoch, ErrorCode code, String message) implements Reply {}

    /** The call has not been applied, since its results would have passed its {@link Request.ResultLimit}. */
    record Outgrown(long sequence, int resultBytes) implements Reply {}

    /** Answers a ping. Every connection also gets one, unasked, when the node enters a new epoch. */
    record Pong(long epoch, long diskPosition) implements Reply {}

    /**
     * From version 2, after the first welcome and each answer to a ping: what the node's steady clock showed. When this
     * arrives the clock shows at least as much, which is all that {@link Request.SentAt} needs.
     */
    record Clock(long nodeMicros) implements Reply {}

    /** From version 5, after a {@link Clock} if it has changed: about how many clients the node has. It begins at zero. */
    record ClientCount(int clients) implements Reply {
        public static final int FINE_STEP = 16;
        public static final int COARSE_STEP = 256;

        /** Rounds down, so that it seldom changes. */
        public static int round(int clients) {
            return clients - clients % (clients < COARSE_STEP ? FINE_STEP : COARSE_STEP);
        }
    }

    /** From version 7, when it has changed: whether the node's links have lately stalled, so that readers should go elsewhere. */
    record Probation(boolean lasts) implements Reply {}

    /**
     * From version 5: how many calls this connection may have carried in all, apart from local ones and renewals. The latest
     * counts, and may be lower than the one before.
     */
    record Credit(long calls) implements Reply {}

    /**
     * From version 6. A client sends a call that may write a disk table only while those that are unanswered, and come after the call
     * with this number, take less than so many bytes.
     */
    record DiskCredit(long through, long bytes) implements Reply {
        public static final DiskCredit UNLIMITED = new DiskCredit(0, Long.MAX_VALUE);

        /** Each call counts for this much more than its size. */
        public static final int BYTES_BESIDE_A_CALL = 512;
    }

    /**
     * Whole transactions, in commit order.
     *
     * @param through no change up to this version is still to come: resume after it
     */
    record Changes(long sequence, int tableId, List<Change> changes, Version through) implements Advance {
        @Override
        public Advance withDiskIndex(long index) {
            return new Changes(sequence, tableId, changes, through.withCounterpart(index));
        }

        /** A client whose listener keeps up takes a batch of this size, so a node gathers no larger one from several entries. */
        public static final long SMALL_BYTES = 64 << 10;

        private static final long OVERHEAD_BYTES = 128;

        /** What it takes to hold a batch of these changes. */
        public static long heapBytes(List<Change> changes) {
            long bytes = OVERHEAD_BYTES;
            for (Change change : changes) {
                bytes += OVERHEAD_BYTES + change.key().length + length(change.oldValue()) + length(change.newValue());
            }
            return bytes;
        }

        private static int length(byte @Nullable [] value) {
            return value == null ? 0 : value.length;
        }
    }

    /**
     * From version 5. It stands for the same {@link Changes} in each of these watches.
     *
     * @param changes encoded, so that a node does that once for all of its connections
     */
    record SharedChanges(List<Long> sequences, int tableId, byte[] changes, Version through) implements Advance {
        @Override
        public Advance withDiskIndex(long index) {
            return new SharedChanges(sequences, tableId, changes, through.withCounterpart(index));
        }
    }

    /**
     * From version 5. No change up to this version is still to come in any watch that the node has started on this
     * connection, apart from the lagging ones.
     */
    record WatchProgress(Version through, List<Long> lagging) implements Advance {
        @Override
        public Advance withDiskIndex(long index) {
            return new WatchProgress(through.withCounterpart(index), lagging);
        }
    }

    /** From version 4. The changes that follow in this watch were made under these names. */
    record WatchedTable(long sequence, Table table) implements Reply {}

    /**
     * @param cause null unless it is a delete
     * @param timeMillis from version 5, that of a disk commit; otherwise zero
     * @param diskIndex that commit's place in the disk log, if it has a time and comes from the memory log; otherwise zero
     */
    record Change(
            long position,
            byte[] key,
            byte @Nullable [] oldValue,
            byte @Nullable [] newValue,
            @Nullable DeleteCause cause,
            long timeMillis,
            long diskIndex) {
        public Change(long position, byte[] key, byte @Nullable [] oldValue, byte @Nullable [] newValue) {
            this(position, key, oldValue, newValue, null, 0, 0);
        }
    }

    /** A watch is over. The version is that of its table's drop, or else the node's own at that moment. */
    record WatchEnded(long sequence, WatchEnd why, Version version) implements Reply {}

    enum WatchEnd {
        /** The epoch changed. Memory tables are empty; a watch after {@code EPOCH.0} sees them fill again. */
        RESET,
        /** The changes that come next have left this node's window. */
        GAP,
        TABLE_DROPPED,
        /** This node no longer follows the log. Resume on another. */
        UNAVAILABLE
    }

    /** A reply that moves watches on. A client of protocol version 7 or later gets its version as a cursor. */
    sealed interface Advance extends Reply {
        Version through();

        Advance withDiskIndex(long index);
    }
}
