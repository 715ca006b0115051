package io.twinlog.core.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;

/**
 * What a disk's word is worth to others, and what it needs of the leader. It ends a report, where 0.4.0 ignores it.
 *
 * @param confirmed whether the disk is known to have forgotten nothing. Only then can it vouch for another.
 * @param wantedEntry an index that the leader's log must reach before this disk's doubt can end, or zero
 */
public record Vouching(boolean confirmed, long wantedEntry) {
    void write(ByteSink out) {
        out.writeBoolean(confirmed).writeVarLong(wantedEntry);
    }

    /** A node of 0.4.0 does not say. Its doubt is over once it has caught up with a leader. */
    static Vouching read(ByteSource in, Standing standing) {
        return in.hasRemaining()
                ? new Vouching(in.readBoolean(), in.readVarLong())
                : new Vouching(standing.diskCaughtUp(), 0);
    }
}
