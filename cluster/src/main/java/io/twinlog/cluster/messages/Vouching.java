package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.raft.Position;
import java.util.List;

/**
 * What a disk's word is worth to others, and what it needs of the leader.
 *
 * @param confirmed whether the disk is known to have forgotten nothing. Only then can it vouch for another.
 * @param speaksForMajority whether the sender leads, and a majority of confirmed disks has stored all that it has committed
 * @param trustsDisks whether the sender runs with {@code --trust-disks}
 * @param hearsay whether the sender has its configuration only from others. Its lineage then says nothing of that configuration
 * @param wantedEntry an index that the leader's log must reach before this disk's doubt can end, or zero
 * @param eraEnds the last entry of the sender's log before each era that it has entered
 * @param wallMillis the sender's clock while it knows no lock manager, and otherwise zero
 * @param forgottenEpoch the highest epoch that the sender's machine or operator has known, or zero if its configuration says as much
 * @param boundsEpochs whether an operator has told the sender the highest epoch that was used
 * @param damaged whether the disk gives up its vote as soon as the others can spare it
 */
public record Vouching(
        boolean confirmed,
        boolean speaksForMajority,
        boolean trustsDisks,
        boolean hearsay,
        long wantedEntry,
        List<Position> eraEnds,
        long wallMillis,
        long forgottenEpoch,
        boolean boundsEpochs,
        boolean damaged) {
    private static final int CONFIRMED = 1;
    /** Most reports have no eras and no clock, and full links need every byte. */
    private static final int HAS_MORE = 2;

    private static final int HEARSAY = 4;
    private static final int HAS_EPOCH = 8;
    private static final int SPEAKS_FOR_MAJORITY = 16;
    private static final int TRUSTS_DISKS = 32;
    private static final int BOUNDS_EPOCHS = 64;
    private static final int DAMAGED = 128;

    void write(ByteSink out) {
        boolean hasMore = !eraEnds.isEmpty() || wallMillis != 0;
        out.writeByte((confirmed ? CONFIRMED : 0)
                | (speaksForMajority ? SPEAKS_FOR_MAJORITY : 0)
                | (trustsDisks ? TRUSTS_DISKS : 0)
                | (boundsEpochs ? BOUNDS_EPOCHS : 0)
                | (damaged ? DAMAGED : 0)
                | (hasMore ? HAS_MORE : 0)
                | (hearsay ? HEARSAY : 0)
                | (forgottenEpoch != 0 ? HAS_EPOCH : 0));
        out.writeVarLong(wantedEntry);
        if (hasMore) {
            out.writeList(eraEnds, RaftCodec::write).writeLong(wallMillis);
        }
        if (forgottenEpoch != 0) {
            out.writeVarLong(forgottenEpoch);
        }
    }

    static Vouching read(ByteSource in) {
        int flags = in.readByte();
        boolean hasMore = (flags & HAS_MORE) != 0;
        return new Vouching(
                (flags & CONFIRMED) != 0,
                (flags & SPEAKS_FOR_MAJORITY) != 0,
                (flags & TRUSTS_DISKS) != 0,
                (flags & HEARSAY) != 0,
                in.readVarLong(),
                hasMore ? in.readList(RaftCodec::readPosition) : List.of(),
                hasMore ? in.readLong() : 0,
                (flags & HAS_EPOCH) != 0 ? in.readVarLong() : 0,
                (flags & BOUNDS_EPOCHS) != 0,
                (flags & DAMAGED) != 0);
    }
}
