package io.twinlog.node.sessions;

import io.twinlog.ports.Access;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.wire.EncodedProgram;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.transactions.admission.MemoryPool;
import io.twinlog.transactions.execute.PreparedProgram;
import io.twinlog.transactions.execute.Programs;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The programs that one session has prepared. A prepare has no answer, so its refusal waits for the calls that use it. */
final class SessionPrograms {
    /** What it takes to keep a slot, beside the words of a refusal. */
    private static final int SLOT_BYTES = 40;

    private static final String NO_ROOM = "this node has no room for more prepared programs; send the program whole";
    private static final Slot SEND_WHOLE = refused(ErrorCode.OVERLOADED.failure(NO_ROOM));

    /** Has a program or a refusal, or both if the session lacks a right that the program needs. */
    record Slot(@Nullable PreparedProgram program, @Nullable Failure refusal, int bytes, int steps) {
        PreparedProgram usable(boolean onlyForLookUp) {
            if (program == null || (refusal != null && !onlyForLookUp)) {
                throw Objects.requireNonNull(refusal);
            }
            return program;
        }

        boolean foundNoRoom() {
            return refusal != null && refusal.code() == ErrorCode.OVERLOADED;
        }

        private long ownBytes() {
            return SLOT_BYTES + (refusal == null ? 0 : 2L * refusal.getMessage().length());
        }
    }

    private final Programs shared;
    private final MemoryPool.Account account;
    private @Nullable Slot[] slots = {};
    private long bytes;
    private long steps;

    /** Once a program has found no room, this stands for every id that has no slot. */
    private @Nullable Slot unkept;

    /** @param account pays for the slots. The programs themselves are paid for once, by the node. */
    SessionPrograms(Programs shared, MemoryPool.Account account) {
        this.shared = shared;
        this.account = account;
    }

    Slot get(int id) {
        Slot slot = id < slots.length && slots[id] != null ? slots[id] : unkept;
        return slot != null ? slot : refused(ErrorCode.BAD_REQUEST.failure("program " + id + " was not prepared here"));
    }

    /** Returns false if the node has no room for it. */
    boolean prepare(EncodedProgram encoded, Access access) {
        int id = encoded.id();
        forget(id);
        Slot slot = hasPlaceFor(id) ? admit(encoded.bytes(), access) : null;
        if (slot != null && account.take(slot.ownBytes())) {
            slots[id] = slot;
            bytes += slot.bytes;
            steps += slot.steps;
            return true;
        }
        if (slot != null && slot.program != null) {
            shared.release(slot.program);
        }
        unkept = SEND_WHOLE;
        return false;
    }

    private boolean hasPlaceFor(int id) {
        int length = Math.min(2 * id, Limits.PREPARED_PROGRAMS_PER_CONNECTION) + 1;
        if (id >= slots.length && account.take((long) Integer.BYTES * (length - slots.length))) {
            slots = Arrays.copyOf(slots, length);
        }
        return id < slots.length;
    }

    private @Nullable Slot admit(ByteBuffer encoded, Access access) {
        try {
            int size = encoded.remaining();
            Failure.checkLimit(
                    bytes + size, Wire.PREPARED_BYTES_PER_CONNECTION, "bytes of programs prepared on a connection");
            Program program = EncodedProgram.decode(encoded);
            int stepCount = program.allSteps().size();
            Failure.checkLimit(steps + stepCount, Limits.PREPARED_STEPS_PER_CONNECTION, "steps in prepared programs");
            Failure forbidden = refusalOf(program, access);
            PreparedProgram kept = shared.acquire(encoded, program, bytes);
            return kept == null ? null : new Slot(kept, forbidden, size, stepCount);
        } catch (Failure refusal) {
            return refused(refusal);
        } catch (MalformedException malformed) {
            throw malformed;
        } catch (RuntimeException bug) {
            return refused(Intake.asFailure(bug));
        }
    }

    private static @Nullable Failure refusalOf(Program program, Access access) {
        try {
            access.check(program);
            return null;
        } catch (Failure refusal) {
            return refusal;
        }
    }

    private static Slot refused(Failure refusal) {
        return new Slot(null, refusal, 0, 0);
    }

    private void forget(int id) {
        Slot slot = id < slots.length ? slots[id] : null;
        if (slot != null) {
            slots[id] = null;
            account.add(-slot.ownBytes());
            bytes -= slot.bytes;
            steps -= slot.steps;
            if (slot.program != null) {
                shared.release(slot.program);
            }
        }
    }

    void close() {
        for (int id = 0; id < slots.length; id++) {
            forget(id);
        }
        account.add(-account.heldBytes());
        slots = new Slot[0];
    }
}
