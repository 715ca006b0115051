package io.twinlog.cluster.messages;

import io.twinlog.cluster.messages.Lineage.Mark;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.List;

/**
 * What a node says of other histories that have changed their seats, as its own has. Each is named by such a change.
 *
 * @param verdicts all that the sender has heard of, from either side
 * @param undecided those that the sender hears itself, and of which nobody can tell
 */
public record Rivalries(List<Verdict> verdicts, List<Mark> undecided) {
    public static final Rivalries NONE = new Rivalries(List.of(), List.of());

    /** @param rank decides if two sides overrule each other. An operator's verdict outranks those before it */
    public record Verdict(Mark winner, Mark loser, int rank) {
        void write(ByteSink out) {
            winner.write(out);
            loser.write(out);
            out.writeVarLong(rank);
        }

        static Verdict read(ByteSource in) {
            return new Verdict(Mark.read(in), Mark.read(in), in.readVarInt());
        }
    }

    void write(ByteSink out) {
        out.writeList(verdicts, Verdict::write).writeList(undecided, Mark::write);
    }

    static Rivalries read(ByteSource in) {
        return new Rivalries(in.readList(Verdict::read), in.readList(Mark::read));
    }
}
