package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;

/** One life of the memory tables, and the processes that start it. Absent seats are listed as dead voters. */
public record Epoch(long number, Configuration voters, long beganAtMillis, String cause) {
    static final Epoch NONE = new Epoch(0, Configuration.UNKNOWN, 0, "");

    /** Tells this from an epoch of another history that has the same number. Never zero. */
    public long fingerprint() {
        return voters.members().stream().mapToLong(Member::id).reduce(beganAtMillis, Long::sum) | 1;
    }

    void write(ByteSink out) {
        RaftCodec.write(voters, out.writeVarLong(number));
        out.writeLong(beganAtMillis).writeString(cause);
    }

    static Epoch read(ByteSource in) {
        return new Epoch(in.readVarLong(), RaftCodec.readConfiguration(in), in.readLong(), in.readString());
    }
}
