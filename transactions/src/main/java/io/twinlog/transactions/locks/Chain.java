package io.twinlog.transactions.locks;

import org.jspecify.annotations.Nullable;

/**
 * Lets the writers of a busy disk row run one after another without a flush between them. Once a commit has its turn in the disk
 * log it <i>passes on</i> its locks: it keeps them, but a later one-shot writer may take them too, and read what it has written.
 * That one gets a later turn, so it commits only if its predecessor does. See journal/busy-disk-rows.md.
 */
public final class Chain {
    /** In place of a turn, for a transaction that takes no lock which another still holds. */
    public static final long WAITS = -1;

    /** What a commit that is not yet published leaves in a row. The value is null for a delete. */
    public record Write(byte @Nullable [] value) {}

    /** What a committing transaction gives its successors. */
    public interface Writes {
        boolean passesOn(int tableId);

        /** Null if it has locked the row and left it alone. */
        @Nullable
        Write to(int tableId, byte[] key);
    }

    /** What a run finds where it needs a lock. */
    public sealed interface Sight {}

    /** No commit on its way may have written there. */
    public record Free() implements Sight {
        static final Sight INSTANCE = new Free();
    }

    /** @param write null if the published row still holds */
    public record PassedOn(@Nullable Write write) implements Sight {}

    /** A commit has come since the run began. */
    public record Newer() implements Sight {}

    /** A commit may have written there, and shows nobody what. */
    public record Hidden() implements Sight {}

    private Chain() {}

    static Sight sightOf(Lock lock, LockTable.Need need, long seenThrough) {
        if (!lock.isPassedOn || !need.isRow()) {
            return new Hidden();
        }
        return lock.owner().turn > seenThrough ? new Newer() : new PassedOn(lock.write);
    }

    /** Those that take no locks get a row only once it is free, so a chain ends where one of them waits. */
    static boolean mayTake(Lock lock, LockTable.Need need, LockOwner asker) {
        return asker.seenThrough != WAITS
                && lock.isPassedOn
                && (need.isRow() || !lock.exclusive())
                && !lock.owner().hasBystanders();
    }
}
