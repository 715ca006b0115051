package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;

/**
 * The part of a node's state that others act on. A change of it is announced at once.
 *
 * @param up whether this process knows that a committed, non-joint configuration of the epoch has named it
 * @param memoryWhole whether its memory tables are complete, so that it can give a copy
 * @param memorySeated whether it leads a memory group that has settled on the configuration's seats
 */
public record NodeState(
        long revision,
        long epoch,
        boolean stopping,
        boolean up,
        boolean memoryWhole,
        boolean memoryCaughtUp,

        boolean leadsMemory,
        boolean memorySeated,
        DiskPhase diskPhase,
        boolean diskHealthy,
        boolean diskQuick,
        boolean diskCaughtUp,
        boolean leadsDisk) {

    void write(ByteSink out) {
        out.writeVarLong(revision).writeVarLong(epoch).writeBoolean(stopping).writeBoolean(up);
        out.writeBoolean(memoryWhole).writeBoolean(memoryCaughtUp);
        out.writeBoolean(leadsMemory).writeBoolean(memorySeated).writeByte(diskPhase.ordinal());
        out.writeBoolean(diskHealthy)
                .writeBoolean(diskQuick)
                .writeBoolean(diskCaughtUp)
                .writeBoolean(leadsDisk);
    }

    static NodeState read(ByteSource in) {
        return new NodeState(
                in.readVarLong(),
                in.readVarLong(),
                in.readBoolean(),
                in.readBoolean(),
                in.readBoolean(),
                in.readBoolean(),
                in.readBoolean(),
                in.readBoolean(),
                in.readEnum(DiskPhase.values()),
                in.readBoolean(),
                in.readBoolean(),
                in.readBoolean(),
                in.readBoolean());
    }
}
