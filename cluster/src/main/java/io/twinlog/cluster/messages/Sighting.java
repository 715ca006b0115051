package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.raft.Member;

/**
 * What other nodes remember of a disk, to expose an old copy of it.
 *
 * @param accepted whether the boot passed its check. Only such boots are passed on at second hand.
 * @param acknowledged the highest committed entry that the disk is known to have flushed, or {@link #OUTVOTED}
 */
public record Sighting(Member disk, long bootCount, long bootId, boolean accepted, long acknowledged) {
    /** Its tables differ from a majority's. No log reaches this far, so a node of any release passes it on, and obeys it. */
    public static final long OUTVOTED = Long.MAX_VALUE;

    public boolean outvoted() {
        return acknowledged == OUTVOTED;
    }

    public Sighting acknowledging(long index) {
        return index > acknowledged ? new Sighting(disk, bootCount, bootId, accepted, index) : this;
    }

    public void write(ByteSink out) {
        RaftCodec.write(disk, out);
        out.writeVarLong(bootCount).writeLong(bootId).writeBoolean(accepted).writeVarLong(acknowledged);
    }

    public static Sighting read(ByteSource in) {
        return new Sighting(
                RaftCodec.readMember(in), in.readVarLong(), in.readLong(), in.readBoolean(), in.readVarLong());
    }
}
