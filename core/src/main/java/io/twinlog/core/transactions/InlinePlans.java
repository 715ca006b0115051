package io.twinlog.core.transactions;

import io.twinlog.protocol.program.Program;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Plans for small programs that come whole with each call, shared by all that have one shape. Safe on any thread. */
final class InlinePlans {
    private static final int MAX_PLANS = 256;
    private static final int MAX_STEPS = 64;
    private static final long MAX_PROGRAM_BYTES = 32 << 10;

    /** A full cache is emptied only now and then, or a stream of new shapes would keep it useless. */
    private static final int MISSES_BEFORE_CLEARING = 16 * MAX_PLANS;

    private final Map<ShapedCall.Shape, Plan> plans = new ConcurrentHashMap<>();
    private final AtomicInteger missesWhileFull = new AtomicInteger();

    void clear() {
        plans.clear();
    }

    /** Returns null if the program must be compiled as it is. Otherwise its literals have become arguments of the frame. */
    @Nullable
    Plan find(Program program, long heapBytes, Workspace workspace, Frame frame) {
        boolean small = program.steps().size() <= MAX_STEPS && heapBytes <= MAX_PROGRAM_BYTES;
        ShapedCall shaped = small ? ShapedCall.of(program, frame.argumentCount()) : null;
        Plan plan = shaped == null ? null : planFor(shaped.shape(), program, workspace);
        if (shaped != null && plan != null) {
            frame.memory.writeRaw(
                    shaped.literals().array(), 0, shaped.literals().size());
            frame.readArguments();
        }
        return plan;
    }

    private @Nullable Plan planFor(ShapedCall.Shape shape, Program asSent, Workspace workspace) {
        Plan known = plans.get(shape);
        if (known != null && known.isFor(workspace.schema())) {
            return known;
        }
        if (known == null && plans.size() >= MAX_PLANS) {
            if (missesWhileFull.incrementAndGet() % MISSES_BEFORE_CLEARING == 0) {
                clear();
            }
            return null;
        }
        // A literal of the wrong type must fail the call even if its step never runs, which an argument would not.
        var _ = Compiler.compile(asSent, workspace);
        Plan plan = Compiler.compile(shape.program(), workspace);
        plans.put(shape, plan);
        return plan;
    }
}
