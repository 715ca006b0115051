package io.twinlog.transactions.execute;

import io.twinlog.protocol.program.Program;
import io.twinlog.transactions.admission.MemoryPool;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The programs that a node's sessions have prepared, and their plans. Clients mostly run the same few, so each is kept
 * and paid for once. Plans are a cache: when they outgrow their room the oldest go, and are compiled again when needed.
 * Safe on any thread.
 */
public final class Programs {
    /** What it takes to keep a program, however small. */
    private static final int PROGRAM_BYTES = 192;

    private final MemoryPool pool;
    private final MemoryPool.Account account;
    private final long capacity;
    private final InlinePlans inlinePlans = new InlinePlans();
    private final Map<ByteBuffer, PreparedProgram> byBytes = new HashMap<>();
    private final SequencedMap<PreparedProgram, Plan> compiled = new LinkedHashMap<>();
    private long planBytes;

    /** Plans may take as much again as the pool holds. */
    public Programs(MemoryPool pool) {
        this.pool = pool;
        this.account = pool.newAccount();
        this.capacity = pool.capacityBytes();
    }

    public ProgramSource inline(Program program) {
        return new InlineProgram(program, inlinePlans);
    }

    /**
     * Returns null if the program is new and there is no room for it. It keeps none of the buffer.
     *
     * @param heldBytes what the session has prepared already
     */
    public synchronized @Nullable PreparedProgram acquire(ByteBuffer encoded, Program decoded, long heldBytes) {
        PreparedProgram program = byBytes.get(encoded);
        if (program == null) {
            long bytes = (long) PROGRAM_BYTES + encoded.remaining();
            if (!MemoryPool.admits(heldBytes, bytes, pool.usedBytes(), capacity)) {
                return null;
            }
            account.add(bytes);
            ByteBuffer own = ByteBuffer.allocate(encoded.remaining())
                    .put(encoded.duplicate())
                    .flip();
            program = new PreparedProgram(own, decoded.mayWrite(), this);
            byBytes.put(own, program);
        }
        program.users++;
        return program;
    }

    public synchronized void release(PreparedProgram program) {
        if (--program.users == 0) {
            byBytes.remove(program.encoded);
            account.add(-(long) PROGRAM_BYTES - program.encoded.remaining());
            dropPlan(program);
        }
    }

    synchronized void keep(PreparedProgram program, Plan plan) {
        dropPlan(program);
        while (!compiled.isEmpty() && planBytes + plan.heapBytes() > capacity) {
            dropPlan(compiled.firstEntry().getKey());
        }
        compiled.put(program, plan);
        planBytes += plan.heapBytes();
        program.plan = plan;
    }

    private void dropPlan(PreparedProgram program) {
        Plan plan = compiled.remove(program);
        planBytes -= plan == null ? 0 : plan.heapBytes();
        program.plan = null;
    }

    /** Runs whenever the schema at the tail changes, so that no plan keeps an old schema alive, and when the heap is short. */
    public synchronized void dropPlans() {

        compiled.keySet().forEach(program -> program.plan = null);
        compiled.clear();
        planBytes = 0;
        inlinePlans.clear();
    }
}
