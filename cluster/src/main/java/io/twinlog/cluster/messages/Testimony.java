package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import java.util.List;

/**
 * What a node has seen for itself of the other processes.
 *
 * @param newest the newest configuration in its memory log; unknown if the seats are changing, or may have changed
 * @param dead those of its members that it saw die
 * @param heard the processes that it hears now
 */
public record Testimony(Configuration newest, List<Member> dead, List<Member> heard) {

    /** The voters before any change that is still under way. */
    public List<Member> voters() {
        return newest.isJoint() ? newest.outgoing() : newest.voters();
    }

    void write(ByteSink out) {
        RaftCodec.write(newest, out);
        out.writeList(dead, RaftCodec::write).writeList(heard, RaftCodec::write);
    }

    static Testimony read(ByteSource in) {
        return new Testimony(
                RaftCodec.readConfiguration(in),
                in.readList(RaftCodec::readMember),
                in.readList(RaftCodec::readMember));
    }
}
