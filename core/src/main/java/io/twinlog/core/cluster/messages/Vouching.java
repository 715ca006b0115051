package io.twinlog.core.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.raft.Position;
import java.util.List;

/**
 * What a disk's word is worth to others, and what it needs of the leader. It ends a report, where 0.4.0 ignores it.
 *
 * @param confirmed whether the disk is known to have forgotten nothing. Only then can it vouch for another.
 * @param hearsay whether the sender has its roster only from others. Its lineage then says nothing of that roster
 * @param wantedEntry an index that the leader's log must reach before this disk's doubt can end, or zero
 * @param eraEnds the last entry of the sender's log before each era that it has entered
 * @param wallMillis the sender's clock while it knows no lock manager, and otherwise zero
 */
public record Vouching(boolean confirmed, boolean hearsay, long wantedEntry, List<Position> eraEnds, long wallMillis) {
    private static final int CONFIRMED = 1;
    /** Most reports have no eras and no clock, and full links need every byte. */
    private static final int HAS_MORE = 2;

    private static final int HEARSAY = 4;

    void write(ByteSink out) {
        boolean hasMore = !eraEnds.isEmpty() || wallMillis != 0;
        out.writeByte((confirmed ? CONFIRMED : 0) | (hasMore ? HAS_MORE : 0) | (hearsay ? HEARSAY : 0))
                .writeVarLong(wantedEntry);
        if (hasMore) {
            out.writeList(eraEnds, RaftCodec::write).writeLong(wallMillis);
        }
    }

    /** A node of 0.4.0 does not say. Its doubt is over once it has caught up with a leader. */
    static Vouching read(ByteSource in, Standing standing) {
        if (!in.hasRemaining()) {
            return new Vouching(standing.diskCaughtUp(), false, 0, List.of(), 0);
        }
        int flags = in.readByte();
        boolean confirmed = (flags & CONFIRMED) != 0;
        boolean hearsay = (flags & HEARSAY) != 0;
        long wantedEntry = in.readVarLong();
        return (flags & HAS_MORE) != 0
                ? new Vouching(confirmed, hearsay, wantedEntry, in.readList(RaftCodec::readPosition), in.readLong())
                : new Vouching(confirmed, hearsay, wantedEntry, List.of(), 0);
    }
}
