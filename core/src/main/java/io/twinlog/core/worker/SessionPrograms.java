package io.twinlog.core.worker;

import io.twinlog.core.port.Access;
import io.twinlog.core.transactions.PreparedProgram;
import io.twinlog.core.transactions.Programs;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.wire.EncodedProgram;
import io.twinlog.protocol.wire.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The programs that one session has prepared. A prepare has no answer, so its refusal waits for the calls that use it. */
final class SessionPrograms {
    /** Has either a program or a refusal. */
    record Slot(@Nullable PreparedProgram program, @Nullable Failure refusal, int bytes, int steps) {
        PreparedProgram usable() {
            if (program == null) {
                throw Objects.requireNonNull(refusal);
            }
            return program;
        }
    }

    private final Programs shared;
    private @Nullable Slot[] slots = {};
    private long bytes;
    private long steps;

    SessionPrograms(Programs shared) {
        this.shared = shared;
    }

    Slot get(int id) {
        Slot slot = id < slots.length ? slots[id] : null;
        return slot != null ? slot : refused(ErrorCode.BAD_REQUEST.failure("program " + id + " was not prepared here"));
    }

    void prepare(EncodedProgram encoded, Access access) {
        int id = encoded.id();
        if (id >= slots.length) {
            slots = Arrays.copyOf(slots, Math.min(2 * id, Limits.PREPARED_PROGRAMS_PER_CONNECTION) + 1);
        }
        forget(slots[id]);
        try {
            slots[id] = admit(encoded.bytes(), access);
        } catch (Failure refusal) {
            slots[id] = refused(refusal);
        }
    }

    private Slot admit(ByteBuffer encoded, Access access) {
        int size = encoded.remaining();
        Failure.checkLimit(
                bytes + size, Wire.PREPARED_BYTES_PER_CONNECTION, "bytes of programs prepared on a connection");
        Program program = EncodedProgram.decode(encoded);
        int stepCount = program.allSteps().size();
        Failure.checkLimit(steps + stepCount, Limits.PREPARED_STEPS_PER_CONNECTION, "steps in prepared programs");
        access.check(program);
        Slot slot = new Slot(shared.acquire(encoded, program, bytes), null, size, stepCount);
        bytes += size;
        steps += stepCount;
        return slot;
    }

    private static Slot refused(Failure refusal) {
        return new Slot(null, refusal, 0, 0);
    }

    private void forget(@Nullable Slot slot) {
        if (slot != null && slot.program != null) {
            bytes -= slot.bytes;
            steps -= slot.steps;
            shared.release(slot.program);
        }
    }

    void close() {
        Arrays.stream(slots).forEach(this::forget);
        slots = new Slot[0];
    }
}
