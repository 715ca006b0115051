package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.List;

/**
 * The part of a report that lets a disk in doubt find out what it may have forgotten.
 *
 * @param term the term of the disk log that the sender has flushed
 * @param fence a term that every receiver should move on to, or zero
 * @param awaited the seats without whose answers the sender's disk cannot go on
 * @param declaredLost the seats that an operator has just told the sender not to wait for
 */
public record DiskTestimony(long term, Trust trust, long fence, List<String> awaited, List<String> declaredLost) {
    /** What a node knows against its own disk. */
    public enum Trust {
        SOUND,
        OLD,
        /** It has committed entries that the rest of the cluster has not. */
        FORKED
    }

    void write(ByteSink out) {
        out.writeLong(term).writeByte(trust.ordinal()).writeVarLong(fence);
        out.writeList(awaited, DiskTestimony::writeSeat).writeList(declaredLost, DiskTestimony::writeSeat);
    }

    static DiskTestimony read(ByteSource in) {
        return new DiskTestimony(
                in.readLong(),
                in.readEnum(Trust.values()),
                in.readVarLong(),
                in.readList(ByteSource::readString),
                in.readList(ByteSource::readString));
    }

    private static void writeSeat(String seat, ByteSink out) {
        out.writeString(seat);
    }
}
