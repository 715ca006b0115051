package io.twinlog.cluster.messages;

import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.Seat;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.MalformedException;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Entry;
import io.twinlog.raft.Message;
import io.twinlog.raft.Position;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What nodes say to each other. {@link PeerCodec} adds the cluster's id and the sender's name to each. */
public sealed interface PeerMessage {

    /** A Raft message: of the memory log in the given epoch, or of the disk log if that is zero. */
    record Consensus(long epoch, long fromId, long toId, Message message) implements PeerMessage {}

    /**
     * A node's report on itself. It doubles as a poll: the report was made after the receiver's own clock read {@code
     * echoAt}, if the receiver is the process {@code echoProcess}.
     *
     * @param witnessedBoot the receiver's boot that the sender has checked and flushed, or zero
     * @param report a {@link NodeReport}, which is decoded only when it has changed: that is most of what an idle node does
     * @param lineage only until the two nodes are seen to follow one history
     */
    record Beacon(
            String fromAddress,
            String toSeat,
            long process,
            long sentAt,
            long echoProcess,
            long echoAt,
            long witnessedBoot,
            byte[] report,
            Lineage lineage)
            implements PeerMessage {}

    record EngineNote(String fromAddress, long epoch, byte[] content) implements PeerMessage {}

    /**
     * A place in a fetch of the memory tables.
     *
     * @param after the last entry applied, or -1 at the start of a copy
     * @param cursor of the next part of a copy; null when only entries are wanted
     */
    record Place(long after, byte @Nullable [] cursor, Stripe stripe) {
        public static final Place START_OF_COPY = new Place(-1, new byte[0], Stripe.ALL);

        public boolean sameAs(Place other) {
            return after == other.after && Arrays.equals(cursor, other.cursor) && stripe.equals(other.stripe);
        }
    }

    /** One of several equal shares of a copy's rows and entries, each of which may come from another node. */
    record Stripe(int number, int count) {
        public static final int MOST = 4;
        public static final Stripe ALL = new Stripe(0, 1);

        public Stripe {
            if (number < 0 || number >= count || count > MOST) {
                throw new MalformedException("no stripe " + number + " of " + count);
            }
        }

        public long firstEntryAfter(long index) {
            return index + 1 + Math.floorMod(number - index - 1, count);
        }

        /** A cursor that {@link io.twinlog.cluster.MemoryMachine#readCopy} takes to mean this stripe's rows. */
        public byte[] narrow(byte[] cursor) {
            return count == 1
                    ? cursor
                    : new ByteSink()
                            .writeRaw(cursor)
                            .writeByte(number)
                            .writeByte(count)
                            .toByteArray();
        }
    }

    /**
     * Asks for what follows a place. A copy runs a few replies ahead of the asker, so a pull also acknowledges.
     *
     * @param stream new whenever the asker wants the source to go back to the given place
     * @param taken how many replies of this stream the asker has taken
     * @param revision of the asker's configuration, or -1 if it has none; a replica that is behind is sent {@link News}
     * @param atLeast how far the source must have applied
     * @param highestLevel the highest feature level that the asker, and every replica below it, can follow
     * @param insists whether the asker is a replica that was sent on to others in vain, and must not be sent on again
     * @param epochPrint the {@link Epoch#fingerprint} of a replica's epoch. Zero from a seat
     * @param silence the asker's setting for a leader's silence, in nanoseconds
     */
    record Pull(
            String fromAddress,
            long stream,
            int taken,
            boolean replica,
            long revision,
            long epoch,
            long atLeast,
            Place place,
            int highestLevel,
            boolean insists,
            long epochPrint,
            long silence)
            implements PeerMessage {}

    /**
     * What follows a place. It says where it fits, so it is as good from one source or stream as from another.
     *
     * @param upstream the nodes that the entries came through, from a voter to the sender
     */
    record Pulled(
            long epoch,
            Place from,
            long term,
            long applied,
            String lockManager,
            List<String> upstream,
            List<Entry> entries,
            @Nullable Part part)
            implements PeerMessage {
        public long sizeInBytes() {
            return Entry.sizeInBytes(entries) + (part == null ? 0 : part.content.length);
        }

        public Place to() {
            if (part != null) {
                return new Place(part.position.index(), part.next, from.stripe);
            }
            return entries.isEmpty() ? from : new Place(entries.getLast().index(), from.cursor, from.stripe);
        }
    }

    record Part(Position position, Configuration configuration, byte[] content, byte @Nullable [] next) {}

    /** @param gone whether the entries asked for have left the source's window */
    record Declined(long stream, boolean gone, @Nullable String askInstead) implements PeerMessage {}

    /** @param racks by seat */
    record News(BootstrapConfig bootstrapConfig, ClusterConfig config, Map<String, String> racks)
            implements PeerMessage {}

    /**
     * Part zero of an unknown id makes a checkpoint, which must have applied at least the given entry.
     *
     * @param resumeAt what the asker has from another source, if anything
     */
    record CheckpointPull(long id, long atLeast, int part, byte[] resumeAt) implements PeerMessage {}

    /** @param content empty past the end, and null if the source cannot give it */
    record CheckpointPart(long id, int part, long term, byte @Nullable [] content) implements PeerMessage {}

    /** Tells the source of a checkpoint that it was damaged. */
    record BadCheckpoint() implements PeerMessage {}

    /** An operator's order, repeated to the disk log's leader until it is done. */
    sealed interface Order extends PeerMessage {
        long id();
    }

    /** @param epochAbove the operator's bound on the epochs that have been used, or zero */
    record DeclareLost(long id, long epoch, List<String> seats, long epochAbove) implements Order {}

    /**
     * @param from the seats when the order was given, so that a late copy of it undoes nothing
     * @param staying the seats whose addresses were only copied from some node's status, and so are no moves
     */
    record ChangeSeats(long id, List<String> from, List<Seat> seats, List<String> staying) implements Order {}

    record OrderReply(long id, boolean finished, AdminResult result) implements PeerMessage {}

    /**
     * Is answered at once; see {@link Probes}.
     *
     * @param callsExamination whether the sender leads, and wants the receiver to probe the others too
     * @param sick whether the sender is about to give up the lead because its machine is sick
     * @param overloaded whether it keeps the lead because its trouble came with the load
     * @param faltering the seats whose zone the sender, which leads, finds to falter
     */
    record Probe(long sentAt, boolean callsExamination, boolean sick, boolean overloaded, List<String> faltering)
            implements PeerMessage {}

    /**
     * @param timed whether the sender was watching its loop
     * @param awayNanos if so, the longest that the probe can have waited for that loop
     */
    record ProbeReply(
            long sentAt,
            boolean timed,
            long awayNanos,
            @Nullable HealthReport health) implements PeerMessage {}

    /** A probe that fills whole packets, as entries do, or the answer to one. */
    record LargeProbe(long sentAt, boolean answer, byte[] padding) implements PeerMessage {}

    /**
     * A leader asks a follower to send this much to the other followers, or the follower tells how it went.
     *
     * @param nanos how long it took; zero in the request
     */
    record LinkTrial(int bytes, long nanos) implements PeerMessage {
        public static final int MOST_BYTES = 4 << 20;
    }

    /** Says nothing. It opens a connection before a failover needs it, or shows that a busy process runs. */
    record WarmUp() implements PeerMessage {}

    /** From feature level 8. The sender's loop is silent because it is in the middle of one long piece of work. */
    record Computing() implements PeerMessage {}
}
