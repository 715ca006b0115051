package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import io.twinlog.raft.Ballot;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Entry;
import io.twinlog.raft.Member;
import io.twinlog.raft.Message;
import io.twinlog.raft.Position;
import io.twinlog.raft.Route;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes Raft's types, for the wire and for the disk. */
public final class RaftCodec {
    private static final int PRE_VOTE = 0;
    private static final int PRE_VOTE_REPLY = 1;
    private static final int VOTE = 2;
    private static final int VOTE_GRANTED = 3;
    private static final int APPEND = 4;
    private static final int COMMIT = 5;
    private static final int ACCEPTED = 6;
    private static final int REJECTED = 7;
    private static final int FETCH_COPY = 8;
    private static final int COPYING = 9;
    private static final int TAKE_OVER = 10;
    private static final int RELAYED = 11;
    private static final int FORWARD = 12;
    private static final int MISSING = 13;
    private static final int READ_QUESTION = 14;
    private static final int READ_ANSWER = 15;

    private RaftCodec() {}

    static void write(Message message, PartsWriter parts) {
        ByteSink out = parts.sink().writeVarLong(message.term());
        switch (message) {
            case Message.PreVote m -> write(m.last(), out.writeByte(PRE_VOTE));
            case Message.PreVoteReply m -> out.writeByte(PRE_VOTE_REPLY).writeBoolean(m.granted());
            case Message.Vote m -> write(m.last(), out.writeByte(VOTE));
            case Message.VoteGranted _ -> out.writeByte(VOTE_GRANTED);
            case Message.Append m -> {
                write(
                        m.previous(),
                        out.writeByte(APPEND).writeVarLong(m.attempt()).writeVarLong(m.commit()));
                writeEntries(m.entries(), parts);
            }
            case Message.Commit m -> out.writeByte(COMMIT).writeVarLong(m.commit());
            case Message.Accepted m ->
                out.writeByte(ACCEPTED).writeVarLong(m.matched()).writeVarLong(m.durable());
            case Message.Rejected m ->
                out.writeByte(REJECTED)
                        .writeVarLong(m.attempt())
                        .writeVarLong(m.previousIndex())
                        .writeVarLong(m.hint());
            case Message.FetchCopy m -> write(m.windowStart(), out.writeByte(FETCH_COPY));
            case Message.Copying m -> out.writeByte(COPYING).writeVarLong(m.commit());
            case Message.TakeOver _ -> out.writeByte(TAKE_OVER);
            case Message.Relayed m -> {
                write(m.leader(), out.writeByte(RELAYED));
                write(m.previous(), out.writeVarLong(m.commit()).writeList(m.onward(), RaftCodec::write));
                writeEntries(m.entries(), parts);
            }
            case Message.Forward m -> {
                write(m.to(), out.writeByte(FORWARD));
                out.writeVarLong(m.after()).writeVarLong(m.through()).writeVarLong(m.commit());
            }
            case Message.Missing m -> out.writeByte(MISSING).writeVarLong(m.matched());
            case Message.ReadQuestion m -> out.writeByte(READ_QUESTION).writeVarLong(m.round());
            case Message.ReadAnswer m ->
                out.writeByte(READ_ANSWER).writeVarLong(m.round()).writeVarLong(m.commit());
        }
    }

    static Message readMessage(ByteSource in, PayloadCopier copier) {
        long term = in.readVarLong();
        int kind = in.readByte();
        return switch (kind) {
            case PRE_VOTE -> new Message.PreVote(term, readPosition(in));
            case PRE_VOTE_REPLY -> new Message.PreVoteReply(term, in.readBoolean());
            case VOTE -> new Message.Vote(term, readPosition(in));
            case VOTE_GRANTED -> new Message.VoteGranted(term);
            case APPEND -> {
                int attempt = in.readVarInt();
                long commit = in.readVarLong();
                yield new Message.Append(term, attempt, readPosition(in), readEntries(in, copier), commit);
            }
            case COMMIT -> new Message.Commit(term, in.readVarLong());
            case ACCEPTED -> new Message.Accepted(term, in.readVarLong(), in.readVarLong());
            case REJECTED -> new Message.Rejected(term, in.readVarInt(), in.readVarLong(), in.readVarLong());
            case FETCH_COPY -> new Message.FetchCopy(term, readPosition(in));
            case COPYING -> new Message.Copying(term, in.readVarLong());
            case TAKE_OVER -> new Message.TakeOver(term);
            case RELAYED -> {
                Member leader = readMember(in);
                long commit = in.readVarLong();
                List<Route> onward = readRoutes(in, 1);
                yield new Message.Relayed(term, leader, readPosition(in), readEntries(in, copier), commit, onward);
            }
            case FORWARD ->
                new Message.Forward(term, readMember(in), in.readVarLong(), in.readVarLong(), in.readVarLong());
            case MISSING -> new Message.Missing(term, in.readVarLong());
            case READ_QUESTION -> new Message.ReadQuestion(term, in.readVarLong());
            case READ_ANSWER -> new Message.ReadAnswer(term, in.readVarLong(), in.readVarLong());
            default -> throw new MalformedException("no Raft message " + kind);
        };
    }

    private static void write(Route route, ByteSink out) {
        write(route.to(), out);
        out.writeList(route.onward(), RaftCodec::write);
    }

    private static List<Route> readRoutes(ByteSource in, int hopsTaken) {
        if (hopsTaken > Route.MOST_HOPS) {
            throw new MalformedException("a route has more than " + Route.MOST_HOPS + " hops");
        }
        return in.readList(source -> new Route(readMember(source), readRoutes(source, hopsTaken + 1)));
    }

    static void writeEntries(List<Entry> entries, PartsWriter parts) {
        parts.sink().writeVarLong(entries.size());
        for (Entry entry : entries) {
            writeHeader(entry, parts.sink());
            parts.writeOptionalBuffer(entry.payload());
        }
    }

    public static byte[] encode(Entry entry) {
        ByteSink out = new ByteSink();
        writeHeader(entry, out);
        ByteBuffer payload = entry.payload();
        return payload == null
                ? out.writeOptionalBytes(null).toByteArray()
                : out.writeVarLong(payload.remaining() + 1L).toByteArrayWith(payload);
    }

    private static void writeHeader(Entry entry, ByteSink out) {
        out.writeVarLong(entry.index()).writeVarLong(entry.term());
        Optionals.write(entry.configuration(), RaftCodec::write, out);
    }

    private static List<Entry> readEntries(ByteSource in, PayloadCopier copier) {
        return in.readList(source -> readEntry(source, copier));
    }

    public static Entry readEntry(ByteSource in) {
        return readEntry(in, PayloadCopier.TO_NEW_ARRAY);
    }

    private static Entry readEntry(ByteSource in, PayloadCopier copier) {
        long index = in.readVarLong();
        long term = in.readVarLong();
        Configuration configuration = Optionals.read(in, RaftCodec::readConfiguration);
        int length = in.readVarInt() - 1;
        return new Entry(index, term, length < 0 ? null : copier.copy(index, in.readSlice(length)), configuration);
    }

    static void write(Member member, ByteSink out) {
        out.writeString(member.seat()).writeLong(member.id());
    }

    static Member readMember(ByteSource in) {
        return new Member(in.readString(), in.readLong());
    }

    public static void write(Position position, ByteSink out) {
        out.writeVarLong(position.index()).writeVarLong(position.term());
    }

    public static Position readPosition(ByteSource in) {
        return new Position(in.readVarLong(), in.readVarLong());
    }

    public static void write(Configuration configuration, ByteSink out) {
        out.writeList(configuration.voters(), RaftCodec::write).writeList(configuration.outgoing(), RaftCodec::write);
    }

    public static Configuration readConfiguration(ByteSource in) {
        return new Configuration(in.readList(RaftCodec::readMember), in.readList(RaftCodec::readMember));
    }

    public static byte[] encode(Ballot ballot) {
        ByteSink out = new ByteSink().writeVarLong(ballot.term());
        Optionals.write(ballot.votedFor(), RaftCodec::write, out);
        return out.toByteArray();
    }

    public static Ballot readBallot(ByteSource in) {
        return new Ballot(in.readVarLong(), Optionals.read(in, RaftCodec::readMember));
    }
}
