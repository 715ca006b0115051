package io.twinlog.core.cluster;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a node tells every other of itself.
 *
 * @param roster before there is a cluster, just the seats that the node was started with
 * @param refusing the seats whose hosts are refusing this node's connections
 * @param highestLevel the highest feature level that this node can follow
 * @param highestLevelWithPullers the same, counting the read replicas that it feeds
 */
record Report(
        @Nullable Charter charter,
        Roster roster,
        Standing standing,
        DiskReport disk,
        long memoryApplied,
        boolean memoryLed,
        List<String> refusing,
        int highestLevel,
        int highestLevelWithPullers) {
    byte[] encode() {
        ByteSink out = new ByteSink(2048);
        Optionals.write(charter, Charter::write, out);
        roster.write(out);
        standing.write(out);
        disk.write(out);
        out.writeVarLong(memoryApplied)
                .writeBoolean(memoryLed)
                .writeList(refusing, (seat, sink) -> sink.writeString(seat));
        out.writeByte(highestLevel).writeByte(highestLevelWithPullers);
        return out.toByteArray();
    }

    static Report decode(byte[] bytes) {
        ByteSource in = new ByteSource(bytes);
        return new Report(
                Optionals.read(in, Charter::read),
                Roster.read(in),
                Standing.read(in),
                DiskReport.read(in),
                in.readVarLong(),
                in.readBoolean(),
                in.readList(ByteSource::readString),
                PeerCodec.readAddedLevel(in),
                PeerCodec.readAddedLevel(in));
    }
}
