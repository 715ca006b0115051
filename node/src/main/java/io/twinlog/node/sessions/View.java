package io.twinlog.node.sessions;

import io.twinlog.transactions.commit.Tail;
import io.twinlog.transactions.execute.Room;
import io.twinlog.transactions.locks.LockTable;
import io.twinlog.transactions.state.MemoryState;

/** What a node's role lets its workers do with the tables. It changes only while the gate is shut. */
public sealed interface View {
    /** The tables are being copied, or no lock manager has registered in them yet. */
    record Unfit() implements View {}

    /** Workers read what is committed. */
    record Following(MemoryState memory) implements View {}

    /** Workers read and write at the tail, and hold their answers until it is committed. */
    record Leading(MemoryState memory, Tail tail, LockTable locks, Room room, DiskLog diskLog, ResentCall.Judge resends)
            implements View {}
}
