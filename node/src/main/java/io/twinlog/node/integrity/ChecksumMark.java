package io.twinlog.node.integrity;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/** A record of the memory log, at which every node looks at the same slice of its memory tables. */
sealed interface ChecksumMark {
    int ROUTINE = 0;
    int STEP = 1;

    /**
     * Carries the lock manager's checksums, so that a node which agrees has nothing to say.
     *
     * @param memory covers the running checksums of the tables, and the rows of the slice
     * @param disk null until the disk tables have a running checksum
     */
    record Routine(
            Slice slice, ChecksumSample memory, @Nullable ChecksumSample disk) implements ChecksumMark {}

    /** One step of a full comparison. They are numbered from zero. */
    record Step(long verification, long number, Slice slice, boolean last) implements ChecksumMark {}

    default byte[] encode() {
        ByteSink out = new ByteSink();
        switch (this) {
            case Routine mark -> {
                mark.slice().write(out.writeByte(ROUTINE));
                mark.memory().write(out);
                if (mark.disk() != null) {
                    mark.disk().write(out);
                }
            }
            case Step step -> {
                step.slice()
                        .write(out.writeByte(STEP)
                                .writeLong(step.verification())
                                .writeVarLong(step.number()));
                // Release 0.7 tells its origins, and compares the schema and the change log, only if these two say so.
                out.writeBoolean(step.last()).writeBoolean(true).writeBoolean(true);
            }
        }
        return out.toByteArray();
    }

    static ChecksumMark decode(byte[] bytes) {
        ByteSource in = new ByteSource(bytes);
        int kind = in.readByte();
        return switch (kind) {
            case ROUTINE ->
                new Routine(
                        Slice.decode(in), ChecksumSample.read(in), in.hasRemaining() ? ChecksumSample.read(in) : null);
            case STEP -> new Step(in.readLong(), in.readVarLong(), Slice.decode(in), in.readBoolean());
            default -> throw new MalformedException("the memory log has a mark of kind " + kind);
        };
    }
}
