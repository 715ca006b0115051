package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import io.twinlog.raft.Position;
import java.util.List;

/**
 * What a node tells others of its disk.
 *
 * @param acknowledged the highest committed entry that it has flushed
 * @param sightings what it remembers of the other disks
 */
public record DiskReport(
        long diskId,
        long restoredFrom,
        Boots boots,
        Position last,
        Configuration configuration,
        long acknowledged,
        long applied,
        List<Sighting> sightings) {
    public static final DiskReport NONE = withoutDisk(List.of());

    public static DiskReport withoutDisk(List<Sighting> sightings) {
        return new DiskReport(0, 0, Boots.NONE, Position.START, Configuration.UNKNOWN, 0, 0, sightings);
    }

    /** The last entry that it has both flushed and applied. One whose disk is full goes on applying entries in memory. */
    public long stored() {
        return Math.min(acknowledged, applied);
    }

    /** While the voters change, a seat's new disk is no help if the outgoing voters still have its old one. */
    public boolean votesFor(String seat) {
        Member disk = new Member(seat, diskId);
        return configuration.voters().contains(disk)
                && configuration.outgoing().stream()
                        .allMatch(old -> old.equals(disk) || !old.seat().equals(seat));
    }

    void write(ByteSink out) {
        boots.write(out.writeLong(diskId).writeLong(restoredFrom));
        RaftCodec.write(last, out);
        RaftCodec.write(configuration, out);
        out.writeVarLong(acknowledged).writeVarLong(applied).writeList(sightings, Sighting::write);
    }

    static DiskReport read(ByteSource in) {
        return new DiskReport(
                in.readLong(),
                in.readLong(),
                Boots.read(in),
                RaftCodec.readPosition(in),
                RaftCodec.readConfiguration(in),
                in.readVarLong(),
                in.readVarLong(),
                in.readList(Sighting::read));
    }
}
