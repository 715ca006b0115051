package io.twinlog.node.activity;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.transactions.execute.RunOutline;
import io.twinlog.transactions.locks.Origin;

/**
 * One run of a call.
 *
 * @param weight how many runs like it it stands for
 * @param work about how long it took, counted in rows read
 * @param isFirst false if the call has run before, and had to wait
 * @param waitedForLock whether this run follows such a wait
 */
public record Sample(
        double weight, long work, boolean isFirst, boolean waitedForLock, Origin origin, RunOutline outline) {
    private static final RunOutline.Kind[] KINDS = RunOutline.Kind.values();

    void write(ByteSink out) {
        out.writeLong(Double.doubleToLongBits(weight)).writeVarLong(work);
        out.writeBoolean(isFirst).writeBoolean(waitedForLock);
        out.writeString(origin.credential()).writeString(origin.address()).writeVarLong(origin.connection());
        out.writeBoolean(origin.isForATenant());
        out.writeString(outline.program())
                .writeList(
                        outline.uses(),
                        (use, to) -> to.writeString(use.table())
                                .writeByte(use.kind().ordinal())
                                .writeVarLong(use.steps())
                                .writeString(use.key()));
    }

    static Sample read(ByteSource in) {
        return new Sample(
                Double.longBitsToDouble(in.readLong()),
                in.readVarLong(),
                in.readBoolean(),
                in.readBoolean(),
                new Origin(in.readString(), in.readString(), in.readVarLong(), in.readBoolean()),
                new RunOutline(
                        in.readString(),
                        in.readList(from -> new RunOutline.Use(
                                from.readString(), KINDS[from.readByte()], from.readVarInt(), from.readString()))));
    }
}
