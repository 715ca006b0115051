package io.twinlog.core.integrity;

import io.twinlog.core.state.TableRef;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What nodes tell each other about their checksums. */
sealed interface Note {
    /** The first byte of every note. The engine's other messages begin with a small number. */
    int PREFIX = 0xFF;

    int QUESTION = 0;
    int ANSWER = 1;
    int FINDINGS = 2;
    int VERDICT = 3;

    /** Gives the sender's checksum, and asks for the receiver's at the same place. */
    record Question(Reading reading) implements Note {}

    record Answer(Reading reading) implements Note {}

    enum Stage {
        READING,
        FINISHED,
        /** The node missed a step, or its tables were replaced. */
        SPOILED,
        /** It was found to differ by a running checksum. */
        DIVERGED
    }

    /**
     * How far a node has come with a full comparison. It is repeated to the lock manager until a {@link Verdict} comes.
     *
     * @param progress grows while the node works on it
     * @param tallies empty until it has finished
     */
    record Findings(
            long verification, String node, Stage stage, long progress, long divergences, Map<TableRef, Tally> tallies)
            implements Note {}

    /** Ends a full comparison. It lists the tables in which the receiver differs from a majority. */
    record Verdict(long verification, List<TableRef> differing) implements Note {}

    default byte[] encode() {
        ByteSink out = new ByteSink().writeByte(PREFIX);
        switch (this) {
            case Question question -> question.reading().write(out.writeByte(QUESTION));
            case Answer answer -> answer.reading().write(out.writeByte(ANSWER));
            case Findings findings -> {
                out.writeByte(FINDINGS).writeLong(findings.verification()).writeString(findings.node());
                out.writeByte(findings.stage().ordinal())
                        .writeVarLong(findings.progress())
                        .writeVarLong(findings.divergences());
                findings.tallies().forEach((table, tally) -> {
                    writeTable(table, out);
                    out.writeVarLong(tally.rows()).writeLong(tally.sum());
                });
            }
            case Verdict verdict ->
                out.writeByte(VERDICT)
                        .writeLong(verdict.verification())
                        .writeList(verdict.differing(), Note::writeTable);
        }
        return out.toByteArray();
    }

    static Note decode(byte[] bytes) {
        ByteSource in = new ByteSource(bytes, 1, bytes.length - 1);
        int kind = in.readByte();
        return switch (kind) {
            case QUESTION -> new Question(Reading.read(in));
            case ANSWER -> new Answer(Reading.read(in));
            case FINDINGS ->
                new Findings(
                        in.readLong(),
                        in.readString(),
                        in.readEnum(Stage.values()),
                        in.readVarLong(),
                        in.readVarLong(),
                        readTallies(in));
            case VERDICT -> new Verdict(in.readLong(), in.readList(Note::readTable));
            default -> throw new MalformedException("there is no note of kind " + kind);
        };
    }

    private static Map<TableRef, Tally> readTallies(ByteSource in) {
        Map<TableRef, Tally> tallies = new LinkedHashMap<>();
        while (in.hasRemaining()) {
            tallies.put(readTable(in), new Tally(in.readVarLong(), in.readLong()));
        }
        return tallies;
    }

    private static void writeTable(TableRef table, ByteSink out) {
        out.writeInt(table.id()).writeBoolean(table.onDisk());
    }

    private static TableRef readTable(ByteSource in) {
        return new TableRef(in.readInt(), in.readBoolean());
    }
}
