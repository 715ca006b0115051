package io.twinlog.core.transactions;

import io.twinlog.core.memory.RowKey;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * A call's arguments, with the keys and rows that follow from them and the plan alone. A run builds whichever are null
 * for itself, so it changes only how long it takes.
 *
 * @param keys by {@link Key#memo}
 * @param rows by {@link NewRow#memo}
 */
public record Prebuilt(
        Plan plan, byte[] arguments, @Nullable RowKey[] keys, NewRow.@Nullable Built[] rows) {
    /** A larger call gains nothing worth a second copy of its arguments. */
    static final int MAX_ARGUMENT_BYTES = 4096;

    /** What a key or row costs beside its bytes. */
    private static final int OBJECT_BYTES = 56;

    /** With nothing built. */
    static Prebuilt bare(Plan plan, byte[] arguments) {
        return new Prebuilt(plan, arguments, new RowKey[plan.keyMemos()], new NewRow.Built[plan.earlyRows().length]);
    }

    /** From any thread, with a frame that is its own. */
    static Prebuilt of(Plan plan, byte[] arguments, Frame frame) {
        Prebuilt prebuilt = bare(plan, arguments);
        if (arguments.length <= MAX_ARGUMENT_BYTES) {
            frame.begin(prebuilt, "");
            try {
                prebuilt.build(frame);
            } catch (Failure | MalformedException _) {
                // The run reports it, if it comes to that step.
            }
            frame.shrinkIfLarge();
        }
        return prebuilt;
    }

    private void build(Frame frame) {
        long room = maxBytes();
        for (Key key : plan.earlyKeys()) {
            RowKey built = key.build(frame);
            room -= OBJECT_BYTES + built.length();
            if (room < 0) {
                return;
            }
            keys[key.memo()] = built;
        }
        for (NewRow row : plan.earlyRows()) {
            NewRow.Built built = row.buildEarly(frame);
            room -= OBJECT_BYTES + built.value().length;
            if (room < 0) {
                return;
            }
            rows[row.memo()] = built;
        }
    }

    /** In proportion to the call, because the memory for waiting requests is lent by their size on the wire. */
    long maxBytes() {
        return 8L * Math.min(arguments.length, MAX_ARGUMENT_BYTES) + OBJECT_BYTES;
    }
}
