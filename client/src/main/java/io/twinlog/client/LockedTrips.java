package io.twinlog.client;

import io.twinlog.client.internal.Call;
import io.twinlog.client.internal.Statement;
import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Command.Ending;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.program.Footprint;
import java.util.concurrent.CompletableFuture;

/** The round trips of an attempt that holds locks on the lock manager. It sees to it that they go when the attempt is over. */
final class LockedTrips {
    private static final long IDLE_NANOS = Limits.TRANSACTION_IDLE_MS * Timing.MS;

    private final Calls calls;
    private final Call.Terms firstTerms;
    private final Call.Terms terms;
    private final long id;
    private final long age;
    private final Footprint footprint = new Footprint();
    private Schema schemaAtLastSend = Schema.EMPTY;
    private boolean begun;
    private boolean watchesDeadline;

    /** Whether the lock manager keeps its locks, and waits for the next trip. */
    private volatile boolean resting;

    /** @param firstTerms may name the epoch of earlier reads. Later trips need not, since a reset takes their locks. */
    LockedTrips(Calls calls, Call.Terms firstTerms, Call.Terms terms, long age) {
        this.firstTerms = firstTerms;
        this.calls = calls;
        this.terms = terms;
        this.id = calls.client().lastTransactionId.incrementAndGet();
        this.age = age;
    }

    /** The trip before must have succeeded. */
    CompletableFuture<Result> send(Ending ending, Piece piece) {
        Statement statement = piece.statement();
        if (statement.mayWrite()) {
            footprint.add(statement.program());
        }
        boolean first = !begun;
        begun = true;
        resting = false;
        schemaAtLastSend = calls.client().catalog.newest();
        Command part = new Command.Part(id, age, first, ending, statement.inline(), piece.arguments());
        return calls.call(part, statement, ending == Ending.COMMIT && !footprint.isEmpty(), first ? firstTerms : terms)
                .whenComplete((result, error) -> {
                    if (error == null && ending.continues()) {
                        rest();
                    } else if (error instanceof TwinlogException failure && leavesLocks(failure, first)) {
                        release();
                    }
                });
    }

    /** No trip can follow the deadline, however long the function takes to find that out. */
    private void rest() {
        resting = true;
        long left = terms.deadline() - calls.timing().now();
        if (left < IDLE_NANOS && !watchesDeadline) {
            watchesDeadline = true;
            var unused = calls.after(Math.max(0, left)).thenRun(this::releaseIfResting);
        }
    }

    void releaseIfResting() {
        if (resting) {
            resting = false;
            release();
        }
    }

    /** A node that fails a trip ends the transaction. It knows nothing of one that the client gave up on. */
    private static boolean leavesLocks(TwinlogException failure, boolean first) {
        boolean neverSent = failure.code() == ErrorCode.TIMED_OUT;
        return failure.epoch() == 0 && failure.code() != ErrorCode.CONFLICT && !(first && neverSent);
    }

    /** The release has a timeout of its own, since the transaction's has usually run out. */
    private void release() {
        Statement nothing = Piece.EMPTY.statement();
        calls.submit(
                new Command.Part(id, age, false, Ending.ROLL_BACK, nothing.inline(), Piece.EMPTY.arguments()),
                nothing,
                false,
                new Call.Terms(calls.timing().now() + IDLE_NANOS, IDLE_NANOS, 0, null, Call.Terms.ALWAYS),
                (result, error) -> {});
    }

    /**
     * A disk commit leaves a record that outlives a reset, so an erased commit that could only have been one never
     * happened. The node cannot tell, since it has lost the earlier parts.
     */
    boolean resetProvesNotApplied() {
        return !footprint.mayCommitInMemory(this::wasOnDiskThroughout);
    }

    /** A table that has been made again may have been in memory when the commit ran. */
    private boolean wasOnDiskThroughout(String name) {
        return calls.client()
                .catalog
                .newest()
                .find(name)
                .filter(table -> table.definition().storage() == Storage.DISK && table.id() < schemaAtLastSend.nextId())
                .isPresent();
    }
}
