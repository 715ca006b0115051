package io.twinlog.core.transactions;

import io.twinlog.core.state.TableRef;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.program.Footprint;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import org.jspecify.annotations.Nullable;

/** Where a call's plan comes from. It is safe on any thread that may use the tables. */
public abstract sealed class ProgramSource permits PreparedProgram, InlineProgram {
    private record TableBits(long revision, long bits) {}

    private volatile @Nullable TableBits tableBits;

    /** The plan for the workspace's schema. It may add arguments to the frame. Throws a {@link Failure} if there is none. */
    abstract Plan planFor(Workspace workspace, Frame frame);

    public abstract Program program();

    /** Whether any step, on any branch, writes. */
    public abstract boolean mayWrite();

    /** What it adds to the heap while a call of it waits. */
    abstract long ownBytes();

    /** A bit for each memory table that it names. Two programs that have no bit in common share no memory row. */
    public final long memoryTableBits(Schema schema) {
        TableBits known = tableBits;
        if (known == null || known.revision != schema.revision()) {
            long bits = 0;
            for (Step step : program().allSteps()) {
                if (step instanceof Step.OnTable named) {
                    bits |= schema.find(named.table())
                            .map(table -> TableRef.of(table).onDisk() ? 0 : 1L << table.id())
                            .orElse(-1L);
                }
            }
            known = new TableBits(schema.revision(), bits);
            tableBits = known;
        }
        return known.bits;
    }

    /** Whether it could commit with writes to memory tables alone, and so leave no trace in the disk log. */
    public final boolean mayCommitInMemory(Schema schema) {
        return new Footprint()
                .add(program())
                .mayCommitInMemory(name -> schema.find(name)
                        .filter(table -> TableRef.of(table).onDisk())
                        .isPresent());
    }
}
