package io.twinlog.node.sessions;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.transactions.admission.AdmissionQueue;
import io.twinlog.transactions.execute.MemoryQuota;
import io.twinlog.transactions.locks.LockOwner;
import io.twinlog.transactions.state.Author;
import io.twinlog.transactions.state.CallId;
import io.twinlog.transactions.state.SchemaChange;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where workers send the transactions that commit on disk. */
public interface DiskCommitQueue {
    /**
     * A transaction that has run and holds all its locks. Nothing wounds it, times it out or refuses it any more.
     *
     * @param usesMemory false if it rests on disk rows alone
     * @param reserved its room in the memory tables
     * @param pass its room in the disk log
     */
    record Commit(
            CallId call,
            byte[] result,
            @Nullable SchemaChange schemaChange,
            byte[] writes,
            Author author,
            boolean usesMemory,
            LockOwner locks,
            MemoryQuota.Reserved reserved,
            AdmissionQueue.Pass pass,
            Consumer<Reply> caller)
            implements Turn {}

    /**
     * A transaction that has read the writes of commits on their way, and has then written nothing. It has a turn among them, and
     * leaves no record.
     *
     * @param failure null if it has a result
     */
    record Reading(
            CallId call,
            byte[] result,
            @Nullable Failure failure,
            LockOwner locks,
            AdmissionQueue.Pass pass,
            Consumer<Reply> caller)
            implements Turn {}

    /** What has a {@linkplain LockOwner#turn turn}. Later ones wait for it, so it must be submitted. */
    sealed interface Turn {
        CallId call();

        LockOwner locks();

        AdmissionQueue.Pass pass();

        Consumer<Reply> caller();
    }

    /** From any thread. Throws a {@link io.twinlog.protocol.Failure} while too few disks work. */
    void checkDisks();

    /**
     * From any thread. Returns true if a commit with such a result can be taken now, and false if it should wait for
     * earlier ones. Throws a {@link io.twinlog.protocol.Failure} if waiting is unlikely to help.
     */
    boolean checkRoom(long clientId, String credential, int resultBytes);

    /** From any thread, for a commit that will be submitted. */
    void takeRoom(long clientId, String credential, int resultBytes);

    /** On the loop, once the entries of the memory log hold all that the transaction read. */
    void submit(Turn turn);
}
