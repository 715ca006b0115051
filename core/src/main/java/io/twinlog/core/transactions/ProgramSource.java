package io.twinlog.core.transactions;

import io.twinlog.core.state.TableRef;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.program.Footprint;
import io.twinlog.protocol.program.Program;

/** Where a call's plan comes from. It is safe on any thread that may use the tables. */
public abstract sealed class ProgramSource permits PreparedProgram, InlineProgram {
    /** The plan for the workspace's schema. It may add arguments to the frame. Throws a {@link Failure} if there is none. */
    abstract Plan planFor(Workspace workspace, Frame frame);

    public abstract Program program();

    /** Whether any step, on any branch, writes. */
    public abstract boolean mayWrite();

    /** What it adds to the heap while a call of it waits. */
    abstract long ownBytes();

    /** Whether it could commit with writes to memory tables alone, and so leave no trace in the disk log. */
    public final boolean mayCommitInMemory(Schema schema) {
        return new Footprint()
                .add(program())
                .mayCommitInMemory(name -> schema.find(name)
                        .filter(table -> TableRef.of(table).onDisk())
                        .isPresent());
    }
}
