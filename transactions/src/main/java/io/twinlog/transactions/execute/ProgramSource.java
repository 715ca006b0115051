package io.twinlog.transactions.execute;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.program.Footprint;
import io.twinlog.protocol.program.Program;
import io.twinlog.transactions.state.TableRef;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Where a call's plan comes from. It is safe on any thread that may use the tables. */
public abstract sealed class ProgramSource permits PreparedProgram, InlineProgram {
    private record Verdict(long revision, boolean inMemory, boolean onDisk) {}

    private volatile @Nullable Verdict verdict;

    /** The plan for the workspace's schema. It may add arguments to the frame. Throws a {@link Failure} if there is none. */
    abstract Plan planFor(Workspace workspace, CallFrame frame);

    public abstract Program program();

    /** Whether any step, on any branch, writes. */
    public abstract boolean mayWrite();

    /** Whether it could commit with writes to memory tables alone, and so leave no trace in the disk log. */
    public final boolean mayCommitInMemory(Schema schema) {
        return verdictIn(schema).inMemory;
    }

    public final boolean mayWriteDisk(Schema schema) {
        return verdictIn(schema).onDisk;
    }

    private Verdict verdictIn(Schema schema) {
        Verdict known = verdict;
        if (known == null || known.revision != schema.revision()) {
            Footprint footprint = new Footprint().add(program());
            Predicate<String> isOnDisk = name -> schema.find(name)
                    .filter(table -> TableRef.of(table).onDisk())
                    .isPresent();
            known = new Verdict(
                    schema.revision(), footprint.mayCommitInMemory(isOnDisk), footprint.mayChangeAny(isOnDisk));
            verdict = known;
        }
        return known;
    }
}
