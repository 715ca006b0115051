package io.twinlog.raft;

import java.util.List;
import java.util.function.Consumer;

/** A member's disk. Callbacks run on the thread that drives {@link Raft}, which should then flush again. */
public interface LogStorage {
    /** For a member whose id dies with its process, so that memory is as durable as it needs. */
    LogStorage NONE = new LogStorage() {
        @Override
        public void write(Ballot ballot, List<Entry> entries, Runnable durable) {
            durable.run();
        }

        @Override
        public Position archiveStart() {
            return new Position(Long.MAX_VALUE, 0);
        }

        @Override
        public void readArchive(long afterIndex, int maxBytes, Consumer<Archived> done) {
            throw new IllegalStateException("a member with no disk has no archive");
        }
    };

    /**
     * Stores the ballot and the entries atomically. The entries replace everything from their first index on. One write
     * is outstanding at a time.
     */
    void write(Ballot ballot, List<Entry> entries, Runnable durable);

    /** The oldest entry that {@link #readArchive} can continue after. */
    Position archiveStart();

    /** Reads entries that were dropped from memory: at least one, or none if they have been deleted since. */
    void readArchive(long afterIndex, int maxBytes, Consumer<Archived> done);

    record Archived(Position previous, List<Entry> entries) {}
}
