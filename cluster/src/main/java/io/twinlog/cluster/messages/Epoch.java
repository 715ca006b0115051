package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Generations;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;

/**
 * One life of the memory tables, and the processes that start it. Absent seats are listed as dead voters.
 *
 * @param sharedId the ID under which clients know this site and its other, or zero for the cluster's own. Generation zero has none
 */
public record Epoch(long number, Configuration voters, long beganAtMillis, String cause, long sharedId) {
    static final Epoch NONE = new Epoch(0, Configuration.UNKNOWN, 0, "");

    public Epoch(long number, Configuration voters, long beganAtMillis, String cause) {
        this(number, voters, beganAtMillis, cause, 0);
    }

    /** Tells this from an epoch of another history that has the same number. Never zero. */
    public long fingerprint() {
        return voters.members().stream().mapToLong(Member::id).reduce(beganAtMillis, Long::sum) | 1;
    }

    void write(ByteSink out) {
        RaftCodec.write(voters, out.writeVarLong(number));
        out.writeLong(beganAtMillis).writeString(cause);
        if (Generations.of(number) > 0) {
            out.writeLong(sharedId);
        }
    }

    static Epoch read(ByteSource in) {
        long number = in.readVarLong();
        return new Epoch(
                number,
                RaftCodec.readConfiguration(in),
                in.readLong(),
                in.readString(),
                Generations.of(number) > 0 ? in.readLong() : 0);
    }
}
