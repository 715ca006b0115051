package io.twinlog.server.transport;

import io.twinlog.ports.Lane;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.wire.Wire;
import java.util.List;

/**
 * Opens a connection between nodes: the magic, then this as a frame. The answer is one byte, the version that both will
 * speak, or zero if there is none. From then on the caller sends frames, and the other side only receipts.
 *
 * @param link random, and the same for each connection that a process makes to one address on one lane
 */
record PeerHello(int lowestVersion, int highestVersion, Lane lane, long link, Pass pass) {
    /** 0xFF, then "TWN" in ASCII. */
    static final int MAGIC = 0xFF54574E;

    static final int VERSION = 1;
    static final int MAX_BYTES = 1 << 10;

    /** This is sent in place of a version when the {@link PeerAdmission} refuses the caller. */
    static final int TURNED_AWAY = 0x80;
    /**
     * This is sent in place of a version to a caller that only asks. The caller is welcome, but this node could not
     * start again.
     */
    static final int COULD_NOT_RESTART = 0x81;

    /** @param onlyAsks the caller wants the answer and nothing more */
    record Pass(List<String> proofs, boolean onlyAsks) {}

    PeerHello(Lane lane, long link, Pass pass) {
        this(VERSION, VERSION, lane, link, pass);
    }

    byte[] encode() {
        ByteSink out = new ByteSink().writeInt(MAGIC);
        int header = out.reserve(Wire.LENGTH_BYTES);
        out.writeByte(lowestVersion).writeByte(highestVersion);
        out.writeByte(lane.ordinal()).writeLong(link);
        out.writeList(pass.proofs, (proof, sink) -> sink.writeString(proof)).writeBoolean(pass.onlyAsks);
        out.setInt(header, out.size() - header - Wire.LENGTH_BYTES);
        return out.toByteArray();
    }

    static PeerHello decode(byte[] frame) {
        ByteSource in = new ByteSource(frame);
        return new PeerHello(
                in.readByte(),
                in.readByte(),
                in.readEnum(Lane.values()),
                in.readLong(),
                new Pass(in.readList(ByteSource::readString), in.readBoolean()));
    }

    boolean compatible() {
        return lowestVersion <= VERSION && VERSION <= highestVersion;
    }
}
