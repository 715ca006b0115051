package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.wire.EncodedProgram;
import io.twinlog.protocol.wire.ProgramEncoder;
import java.nio.ByteBuffer;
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

    /** @param literalTypes a character for each, since whether a program compiles depends on them */
    private record Shape(ByteBuffer program, String literalTypes) {}

    private final Map<Shape, Plan> plans = new ConcurrentHashMap<>();
    private final AtomicInteger missesWhileFull = new AtomicInteger();

    void clear() {
        plans.clear();
    }

    /** Returns null if the program must be compiled as it is. Otherwise its literals have become arguments of the frame. */
    @Nullable
    Plan find(Program program, long heapBytes, Workspace workspace, CallFrame frame) {
        boolean small = program.steps().size() <= MAX_STEPS && heapBytes <= MAX_PROGRAM_BYTES;
        ByteSink literals = new ByteSink(256);
        byte[] shape = small ? ProgramEncoder.encodeShape(program.steps(), frame.argumentCount(), literals) : null;
        Plan plan = shape == null
                ? null
                : planFor(new Shape(ByteBuffer.wrap(shape), typesOf(literals)), program, workspace);
        if (plan != null) {
            frame.memory.writeRaw(literals.array(), 0, literals.size());
            frame.readArguments();
        }
        return plan;
    }

    private static String typesOf(ByteSink values) {
        StringBuilder types = new StringBuilder();
        for (int at = 0; at < values.size(); at = Values.end(values.array(), at)) {
            types.append((char) values.array()[at]);
        }
        return types.toString();
    }

    private @Nullable Plan planFor(Shape shape, Program asSent, Workspace workspace) {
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
        if (Compiler.compile(asSent, workspace).heapBytes() > MAX_PROGRAM_BYTES) {
            return null;
        }
        Plan plan = Compiler.compile(EncodedProgram.decode(shape.program()), workspace);
        plans.put(shape, plan);
        return plan;
    }
}
