package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a node tells every other of itself.
 *
 * @param config before there is a cluster, just the seats that the node was started with
 * @param highestLevel the highest feature level that this node can follow
 * @param highestLevelWithPullers the same, counting the read replicas that it feeds
 * @param tableLimitBytes how large the memory tables may grow on this node
 * @param departure this and what follows are sent only when they say something
 * @param diskRefuses whether its disk is full or hung, and has not been found to take writes again
 * @param silence its setting for a leader's silence, in nanoseconds
 * @param strangers the seats in its settings that its configuration lacks, and that may have been added since
 * @param diskRestored whether the operator lets the cluster go on from its old disk
 * @param busy whether its cores are full of other work
 */
public record NodeReport(
        @Nullable BootstrapConfig bootstrapConfig,
        ClusterConfig config,
        NodeState standing,
        DiskReport disk,
        long memoryApplied,
        boolean memoryLed,
        int highestLevel,
        int highestLevelWithPullers,
        Testimony testimony,
        DiskTestimony diskTestimony,
        long tableLimitBytes,
        String rack,
        Vouching vouching,
        Departure departure,
        boolean diskRefuses,
        long silence,
        List<String> strangers,
        boolean diskRestored,
        Rivalries rivalries,
        boolean busy) {

    public byte[] encode() {
        ByteSink out = new ByteSink(2048);
        Optionals.write(bootstrapConfig, BootstrapConfig::write, out);
        config.write(out);
        standing.write(out);
        disk.write(out);
        out.writeVarLong(memoryApplied).writeBoolean(memoryLed);
        // The format has a list here, which is always empty.
        out.writeVarLong(0);
        out.writeByte(highestLevel).writeByte(highestLevelWithPullers);
        testimony.write(out);
        diskTestimony.write(out);
        out.writeVarLong(tableLimitBytes).writeString(rack);
        vouching.write(out);
        boolean withRivals = busy || !rivalries.equals(Rivalries.NONE);
        boolean inFull = withRivals || diskRestored || !strangers.isEmpty();
        if (departure != Departure.NONE || diskRefuses || ToldSilence.takesRoom(silence) || inFull) {
            out.writeByte(departure.ordinal()).writeBoolean(diskRefuses);
            if (!inFull) {
                ToldSilence.write(silence, out);
            } else {
                ToldSilence.writeInFull(silence, out);
                out.writeList(strangers, (seat, sink) -> sink.writeString(seat));
            }
        }
        if (diskRestored || withRivals) {
            out.writeBoolean(diskRestored);
        }
        if (withRivals) {
            rivalries.write(out);
        }
        if (busy) {
            out.writeBoolean(true);
        }
        return out.toByteArray();
    }

    /** Reads only as far as the reports of all releases agree. */
    public static int highestLevelIn(byte[] bytes) {
        ByteSource in = new ByteSource(bytes);
        var _ = Head.read(in);
        return in.readByte();
    }

    private record Head(
            @Nullable BootstrapConfig bootstrapConfig,
            ClusterConfig config,
            NodeState standing,
            DiskReport disk,
            long memoryApplied,
            boolean memoryLed) {
        static Head read(ByteSource in) {
            Head head = new Head(
                    Optionals.read(in, BootstrapConfig::read),
                    ClusterConfig.read(in),
                    NodeState.read(in),
                    DiskReport.read(in),
                    in.readVarLong(),
                    in.readBoolean());
            var _ = in.readList(ByteSource::readString);
            return head;
        }
    }

    public static NodeReport decode(byte[] bytes) {
        ByteSource in = new ByteSource(bytes);
        Head head = Head.read(in);
        return new NodeReport(
                head.bootstrapConfig,
                head.config,
                head.standing,
                head.disk,
                head.memoryApplied,
                head.memoryLed,
                in.readByte(),
                in.readByte(),
                Testimony.read(in),
                DiskTestimony.read(in),
                in.readVarLong(),
                in.readString(),
                Vouching.read(in),
                in.hasRemaining() ? in.readEnum(Departure.values()) : Departure.NONE,
                in.hasRemaining() && in.readBoolean(),
                ToldSilence.read(in),
                in.hasRemaining() ? in.readList(ByteSource::readString) : List.of(),
                in.hasRemaining() && in.readBoolean(),
                in.hasRemaining() ? Rivalries.read(in) : Rivalries.NONE,
                in.hasRemaining() && in.readBoolean());
    }
}
