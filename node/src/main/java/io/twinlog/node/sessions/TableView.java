package io.twinlog.node.sessions;

import io.twinlog.transactions.commit.Tail;
import io.twinlog.transactions.execute.MemoryQuota;
import io.twinlog.transactions.locks.LockTable;
import io.twinlog.transactions.state.MemoryState;

/** What a node's role lets its workers do with the tables. It changes only at a safepoint. */
public sealed interface TableView {
    /** The tables are being copied, or no lock manager has registered in them yet. */
    record Unfit() implements TableView {}

    /** Workers read what is committed. */
    record Following(MemoryState memory) implements TableView {}

    /** Workers read and write at the tail, and hold their answers until it is committed. */
    record Leading(
            MemoryState memory,
            Tail tail,
            LockTable locks,
            MemoryQuota room,
            DiskCommitQueue diskLog,
            ResentCall.Judge resends)
            implements TableView {}
}
