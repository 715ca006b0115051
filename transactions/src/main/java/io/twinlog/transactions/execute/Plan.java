package io.twinlog.transactions.execute;

import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Schema;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A program compiled for one schema.
 *
 * @param earlyKeys a bit for each {@link CompiledKey#memo} whose key follows from the arguments alone
 * @param heapBytes about what it takes of the heap, which also measures the work of running it
 * @param wroteDisk whether its last call wrote a disk table, as the next then probably will
 */
record Plan(
        Schema schema,
        Action[] actions,
        int steps,
        int earlyKeys,
        KeyHints hints,
        long heapBytes,
        AtomicBoolean wroteDisk) {
    Plan(Schema schema, Action[] actions, int steps, int earlyKeys, KeyHints hints, long heapBytes) {
        this(schema, actions, steps, earlyKeys, hints, heapBytes, new AtomicBoolean());
    }

    /** Tables that are cleared get a new hasher, but always a new schema object too. */
    @SuppressWarnings("ReferenceEquality") // A schema is never changed in place, and comparing two is slow.
    boolean isFor(Schema current) {
        return schema == current;
    }

    boolean keepsRecord() {
        for (int at = Math.max(0, actions.length - KeyedRequests.SPARE_ROWS); at < actions.length; at++) {
            if (actions[at] instanceof Action.BeginningRecord) {
                return true;
            }
        }
        return false;
    }
}
