package io.twinlog.transactions.execute;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.wire.EncodedProgram;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A program that sessions have prepared. It is kept as it was sent, and its plan only for as long as there is room. */
public final class PreparedProgram extends ProgramSource {
    private record Problem(Failure failure, WeakReference<Schema> schema, int featureLevel) {}

    final ByteBuffer encoded;
    private final Programs programs;
    private final boolean mayWrite;

    /** How many sessions hold it. {@link Programs} guards it. */
    int users;

    volatile @Nullable Plan plan;

    /** A failure is kept too, or each small call could cost the compiling of a large program. */
    private volatile @Nullable Problem problem;

    PreparedProgram(ByteBuffer encoded, boolean mayWrite, Programs programs) {
        this.encoded = encoded;
        this.mayWrite = mayWrite;
        this.programs = programs;
    }

    @Override
    Plan planFor(Workspace workspace, CallFrame frame) {
        Plan known = plan;
        return known != null && known.isFor(workspace.schema()) ? known : compile(workspace, frame);
    }

    private Plan compile(Workspace workspace, CallFrame frame) {

        Problem known = problem;
        int level = workspace.state.featureLevel();
        if (known != null && known.featureLevel == level && known.schema.refersTo(workspace.schema())) {
            throw known.failure;
        }
        try {
            Plan compiled = Compiler.compile(program(), workspace);
            frame.noteCompiled(compiled.heapBytes());
            programs.keep(this, compiled);
            return compiled;
        } catch (Failure failure) {
            // What is unavailable may become available under the same schema and level.
            if (failure.code() != ErrorCode.UNAVAILABLE && failure.code() != ErrorCode.OVERLOADED) {
                problem = new Problem(failure, new WeakReference<>(workspace.schema()), level);
            }
            throw failure;
        }
    }

    @Override
    public Program program() {
        return EncodedProgram.decode(encoded);
    }

    @Override
    public boolean mayWrite() {
        return mayWrite;
    }
}
