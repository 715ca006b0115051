package io.twinlog.cluster.messages;

import io.twinlog.cluster.Seat;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.raft.Member;
import java.util.List;

/**
 * What a cluster is founded with. It never changes.
 *
 * @param founders the first voters of the disk log
 * @param restoredFrom the fingerprint of the tables that the cluster started from, or zero if it started empty
 */
public record BootstrapConfig(
        long clusterId, long hashSeed, List<Seat> seats, List<Member> founders, long restoredFrom, long firstEpoch) {
    public void write(ByteSink out) {
        out.writeLong(clusterId).writeLong(hashSeed).writeList(seats, Seat::write);
        out.writeList(founders, RaftCodec::write).writeLong(restoredFrom).writeVarLong(firstEpoch);
    }

    public static BootstrapConfig read(ByteSource in) {
        return new BootstrapConfig(
                in.readLong(),
                in.readLong(),
                in.readList(Seat::read),
                in.readList(RaftCodec::readMember),
                in.readLong(),
                in.readVarLong());
    }
}
