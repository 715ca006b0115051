package io.twinlog.node.integrity;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Storage;
import io.twinlog.transactions.state.TableRef;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What nodes tell each other about their checksums. */
sealed interface ChecksumMessage {
    /** The first byte of every note. The engine's other messages begin with a small number. */
    int PREFIX = 0xFF;

    int QUESTION = 0;
    int ANSWER = 1;
    int VERDICT = 3;
    int FINDINGS = 4;

    /** Release 0.7 leaves out its origins until it has taken a comparison's first step in the memory log. */
    int EARLY_FINDINGS = 2;

    /** An appeal is sent as a verdict with this id. No comparison has it. */
    long APPEAL = 0;

    /** Likewise. */
    long INVALIDATE_MEMORY = 2;

    long INVALIDATE_DISK = 4;

    /** Gives the sender's checksum, and asks for the receiver's at the same place. */
    record Question(ChecksumSample reading) implements ChecksumMessage {}

    /** @param origin see {@link Origins} */
    record Answer(ChecksumSample reading, String origin) implements ChecksumMessage {}

    /** Asks the lock manager for a full comparison. */
    record Appeal() implements ChecksumMessage {}

    /** Asks the lock manager for an {@link io.twinlog.transactions.state.Invalidation}. */
    record Invalidate(Storage storage) implements ChecksumMessage {}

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
     * @param digests empty until it has finished
     */
    record Findings(
            long verification,
            String node,
            Stage stage,
            long progress,
            long divergences,
            String memoryOrigin,
            String diskOrigin,
            Map<TableRef, RowDigest> digests)
            implements ChecksumMessage {}

    /** What a full comparison has shown. */
    enum Scope {
        /** Too few seats were compared, or the result was not recorded. */
        PARTIAL,
        /** A majority was compared, and every difference is recorded as a dispute. */
        RECORDED,
        /** All seats are the same. */
        CLEAN
    }

    /**
     * Ends a full comparison. It lists the tables for which the receiver is to be rebuilt.
     *
     * @param notedBy a position of the memory log by which the disputes were noted
     */
    record Verdict(long verification, List<TableRef> differing, Scope scope, long notedBy) implements ChecksumMessage {}

    default byte[] encode() {
        ByteSink out = new ByteSink().writeByte(PREFIX);
        switch (this) {
            case Question question -> question.reading().write(out.writeByte(QUESTION));
            case Answer answer -> {
                answer.reading().write(out.writeByte(ANSWER));
                out.writeString(answer.origin());
            }
            case Appeal _ -> out.writeByte(VERDICT).writeLong(APPEAL).writeList(List.of(), TableRef::write);
            case Invalidate(Storage storage) ->
                out.writeByte(VERDICT)
                        .writeLong(storage == Storage.DISK ? INVALIDATE_DISK : INVALIDATE_MEMORY)
                        .writeList(List.of(), TableRef::write);
            case Findings findings -> {
                out.writeByte(FINDINGS).writeLong(findings.verification()).writeString(findings.node());
                out.writeByte(findings.stage().ordinal())
                        .writeVarLong(findings.progress())
                        .writeVarLong(findings.divergences());
                out.writeString(findings.memoryOrigin()).writeString(findings.diskOrigin());
                findings.digests().forEach((table, digest) -> {
                    table.write(out);
                    out.writeVarLong(digest.rows()).writeLong(digest.sum());
                });
            }
            case Verdict verdict -> {
                out.writeByte(VERDICT)
                        .writeLong(verdict.verification())
                        .writeList(verdict.differing(), TableRef::write);
                out.writeByte(verdict.scope().ordinal()).writeVarLong(verdict.notedBy());
            }
        }
        return out.toByteArray();
    }

    static ChecksumMessage decode(byte[] bytes) {
        ByteSource in = new ByteSource(bytes, 1, bytes.length - 1);
        int kind = in.readByte();
        return switch (kind) {
            case QUESTION -> new Question(ChecksumSample.read(in));
            case ANSWER -> new Answer(ChecksumSample.read(in), in.readString());
            case FINDINGS, EARLY_FINDINGS ->
                new Findings(
                        in.readLong(),
                        in.readString(),
                        in.readEnum(Stage.values()),
                        in.readVarLong(),
                        in.readVarLong(),
                        kind == FINDINGS ? in.readString() : ChecksumVote.UNKNOWN_ORIGIN,
                        kind == FINDINGS ? in.readString() : ChecksumVote.UNKNOWN_ORIGIN,
                        readDigests(in));
            case VERDICT -> {
                Verdict verdict = new Verdict(
                        in.readLong(),
                        in.readList(TableRef::read),
                        in.hasRemaining() ? in.readEnum(Scope.values()) : Scope.PARTIAL,
                        in.hasRemaining() ? in.readVarLong() : 0);
                long id = verdict.verification();
                if (id == INVALIDATE_MEMORY || id == INVALIDATE_DISK) {
                    yield new Invalidate(id == INVALIDATE_DISK ? Storage.DISK : Storage.MEMORY);
                }
                yield id == APPEAL ? new Appeal() : verdict;
            }
            default -> throw new MalformedException("there is no note of kind " + kind);
        };
    }

    private static Map<TableRef, RowDigest> readDigests(ByteSource in) {
        Map<TableRef, RowDigest> digests = new LinkedHashMap<>();
        while (in.hasRemaining()) {
            digests.put(TableRef.read(in), new RowDigest(in.readVarLong(), in.readLong()));
        }
        return digests;
    }
}
