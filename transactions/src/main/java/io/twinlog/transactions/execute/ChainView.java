package io.twinlog.transactions.execute;

import io.twinlog.ports.Coverage;
import io.twinlog.protocol.Failure;
import io.twinlog.transactions.locks.Chain;
import io.twinlog.transactions.locks.LockTable;
import org.jspecify.annotations.Nullable;

/**
 * The rows as the disk commits on their way will leave them, for one call that has joined a {@link Chain}. A run sees all those
 * commits that came before it began. Where it cannot, the view ends, and the call waits for its locks like any other.
 */
public final class ChainView {
    private final LockTable locks;
    private boolean hasEnded;

    // Of the last run.
    private long seenThrough;
    private boolean sawACommit;
    private @Nullable Failure verdict;

    public ChainView(LockTable locks) {
        this.locks = locks;
    }

    void begin() {
        seenThrough = locks.lastTurn();
        sawACommit = false;
        verdict = null;
    }

    /** Returns what a commit has written where the run needs this lock, if one has. */
    Chain.@Nullable Write look(LockTable.Need need) {
        return switch (hasEnded ? new Chain.Free() : locks.look(need, seenThrough)) {
            case Chain.Free _ -> null;
            case Chain.Newer _ -> throw Suspended.LATCH;
            case Chain.Hidden _ -> {
                end();
                throw Suspended.NEEDS_LOCKS;
            }
            case Chain.PassedOn passed -> {
                sawACommit = true;
                if (passed.write() != null) {
                    Coverage.CHAINED_WRITE_READ.mark();
                }
                yield passed.write();
            }
        };
    }

    /** A failure that the rows decide becomes the run's {@link #verdict}. Any other ends the view, and gives false. */
    boolean keep(Failure failure) {
        switch (failure.code()) {
            case CONDITION_FAILED, ROW_EXISTS, UNIQUE_VIOLATION, ABORTED, CONFLICT -> verdict = failure;
            default -> end();
        }
        return !hasEnded;
    }

    /** The call must give up its locks before it runs again, since it may share some. */
    public void end() {
        hasEnded = true;
    }

    public boolean hasEnded() {
        return hasEnded;
    }

    public long seenThrough() {
        return hasEnded ? Chain.WAITS : seenThrough;
    }

    /** Whether the last run's outcome is true only if commits that are on their way succeed. */
    public boolean sawACommit() {
        return sawACommit;
    }

    /** Why the last run failed, which its caller may learn only after those commits. */
    public @Nullable Failure verdict() {
        return verdict;
    }
}
