package io.twinlog.core.transactions;

import io.twinlog.core.state.TableRef;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.program.Footprint;
import io.twinlog.protocol.program.Program;
import org.jspecify.annotations.Nullable;

/** A program with its plan, which is made again whenever the schema has changed. */
public final class PreparedProgram {
    private final Program program;
    private final boolean reused;
    private final long heapBytes;
    private volatile @Nullable Plan lastPlan;
    private @Nullable Failure problem;
    private long problemRevision;

    /** @param reused whether its connection keeps it for many calls */
    public PreparedProgram(Program program, boolean reused) {
        this.program = program;
        this.reused = reused;
        this.heapBytes = ProgramWeight.ofSteps(program.steps());
    }

    public long heapBytes() {
        return heapBytes;
    }

    public Program program() {
        return program;
    }

    /**
     * One call of the program.
     *
     * @param prebuilt from these arguments, perhaps for another plan; by {@link InlinePlans} if the program is not reused
     * @param frame the calling thread's one
     */
    public Operation operation(byte[] arguments, @Nullable Prebuilt prebuilt, String principal, Frame frame) {
        return new Invocation(this, arguments, prebuilt, principal, frame);
    }

    private record Invocation(
            PreparedProgram program,
            byte[] arguments,
            @Nullable Prebuilt prebuilt,
            String principal,
            Frame frame) implements Operation {
        @Override
        public void run(Workspace workspace, ByteSink result) {
            Prebuilt usable = prebuilt != null && program.canRun(prebuilt.plan(), workspace) ? prebuilt : null;
            Prebuilt start = usable != null ? usable : Prebuilt.bare(program.planFor(workspace), arguments);
            frame.begin(start, principal);
            try {
                Action.runAll(start.plan().actions(), frame, workspace, result);
            } finally {
                // Compiling costs far more than running.
                boolean compiledForThis = usable == null && !program.reused;
                workspace.spendBytes(
                        (compiledForThis ? program.heapBytes * 2 : program.heapBytes / 4) + frame.workingBytes());
                frame.shrinkIfLarge();
            }
        }

        @Override
        public long heapBytes() {
            return Operation.super.heapBytes()
                    + arguments.length
                    + (prebuilt == null ? 0 : prebuilt.maxBytes())
                    + (program.reused ? 0 : program.heapBytes);
        }
    }

    /** Since the call was prebuilt the schema may have changed, and a prepared program may have been replaced. */
    private boolean canRun(Plan prebuiltFor, Workspace workspace) {
        return reused ? prebuiltFor == planFor(workspace) : prebuiltFor.isFor(workspace.schema());
    }

    Plan planFor(Workspace workspace) {
        Plan plan = lastPlan;
        if (plan == null || !plan.isFor(workspace.schema())) {
            plan = compile(workspace);
            lastPlan = plan;
        }
        return plan;
    }

    /** From any thread. */
    @Nullable
    Plan lastPlan() {
        return lastPlan;
    }

    /** A failure is kept too, or each small call could cost the compiling of a large program. */
    private Plan compile(Workspace workspace) {
        Schema schema = workspace.schema();
        if (problem != null && problemRevision == schema.revision()) {
            throw problem;
        }
        try {
            return Compiler.compile(
                    program, schema, workspace.state.tables().store().hasher(), workspace.diskRows.hasher());
        } catch (Failure failure) {
            problem = failure;
            problemRevision = schema.revision();
            throw failure;
        }
    }

    /** Whether it could commit with writes to memory tables alone, and so leave no trace in the disk log. */
    public boolean mayCommitInMemory(Schema schema) {
        return new Footprint()
                .add(program)
                .mayCommitInMemory(name -> schema.find(name)
                        .filter(table -> TableRef.of(table).onDisk())
                        .isPresent());
    }
}
