package io.twinlog.core.transactions;

import io.twinlog.core.disk.DiskRows;
import io.twinlog.core.memory.KeyedHash;
import io.twinlog.core.port.Arrival;
import io.twinlog.core.state.MemoryState;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.program.Program;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Plans for small programs that come whole with each call, shared by all that have one shape. With them the I/O threads can
 * prebuild such calls like prepared ones. A call that gets none, or one for an older schema, is compiled on the loop.
 */
public final class InlinePlans {
    private static final int MAX_PLANS = 256;
    private static final int MAX_STEPS = 64;
    private static final long MAX_PROGRAM_BYTES = 32 << 10;
    /** Waiting calls keep dropped plans alive, so new ones must be rare among them. */
    private static final int MISSES_BEFORE_CLEARING = 16 * MAX_PLANS;

    private record Target(
            Schema schema, KeyedHash memoryHasher, KeyedHash diskHasher, Map<ShapedCall.Shape, Plan> plans) {
        Plan compile(Program program) {
            return Compiler.compile(program, schema, memoryHasher, diskHasher);
        }
    }

    private final AtomicInteger missesWhileFull = new AtomicInteger();
    private volatile @Nullable Target target;

    /** On the loop, in each pass. Tables that are cleared get a new hasher, but always a new schema object too. */
    @SuppressWarnings("ReferenceEquality") // As in Plan.isFor.
    public void follow(MemoryState state, DiskRows diskRows) {
        Target known = target;
        if (known == null || known.schema != state.schema()) {
            target = new Target(
                    state.schema(), state.tables().store().hasher(), diskRows.hasher(), new ConcurrentHashMap<>());
        }
    }

    /** From any thread. */
    Arrival prebuild(Request.Call call, Program program, byte[] arguments, Frame frame) {
        Target current = target;
        if (current == null || program.steps().size() > MAX_STEPS || arguments.length > Prebuilt.MAX_ARGUMENT_BYTES) {
            return new Arrival.Plain(call);
        }
        PreparedProgram asSent = new PreparedProgram(program, false);
        ShapedCall shaped = asSent.heapBytes() > MAX_PROGRAM_BYTES ? null : ShapedCall.of(program, arguments);
        Plan plan = shaped == null ? null : planFor(shaped.shape(), program, current);
        return shaped == null || plan == null
                ? new Arrival.Plain(call)
                : new PrebuiltCall(call, Prebuilt.of(plan, shaped.arguments(), frame), asSent);
    }

    private @Nullable Plan planFor(ShapedCall.Shape shape, Program asSent, Target current) {
        Plan known = current.plans.get(shape);
        if (known != null) {
            return known;
        }
        if (current.plans.size() >= MAX_PLANS) {
            if (missesWhileFull.incrementAndGet() % MISSES_BEFORE_CLEARING == 0) {
                current.plans.clear();
            }
            return null;
        }
        try {
            // A literal of the wrong type must fail the call even if its step never runs, which an argument would not.
            var _ = current.compile(asSent);
            return current.plans.computeIfAbsent(shape, _ -> current.compile(shape.program()));
        } catch (Failure _) {
            return null;
        }
    }
}
