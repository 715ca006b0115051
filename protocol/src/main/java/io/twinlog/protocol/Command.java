package io.twinlog.protocol;

import io.twinlog.protocol.program.Program;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link Request.Call} asks for. Each is answered by one {@link Reply.Done} or {@link Reply.Failed}. */
public sealed interface Command {
    /** Commands that any node answers, on a connection that need not be attached. */
    sealed interface Local extends Command {}

    /** A transaction, or a part of one. */
    sealed interface WithProgram extends Command {
        ProgramRef program();

        byte[] arguments();
    }

    /** A program sent whole, or the id of one that this connection has prepared. */
    record ProgramRef(int preparedId, @Nullable Program inline) {}

    /** A one-shot transaction. The arguments are encoded by {@link Values}; the result by {@link Results}. */
    record Run(ProgramRef program, byte[] arguments) implements WithProgram {}

    /**
     * One round trip of an interactive transaction, which has at most one at a time. Any failure ends the transaction.
     * Only the part that commits gets a version of its own.
     *
     * @param transactionId chosen by the client, and new for each attempt
     * @param age the client's clock in microseconds at the first attempt, kept across retries; the older wins a conflict
     * @param first this part begins the transaction
     */
    record Part(long transactionId, long age, boolean first, Ending ending, ProgramRef program, byte[] arguments)
            implements WithProgram {}

    enum Ending {
        CONTINUE,
        COMMIT,
        /** Succeeds only if the transaction still held its locks, that is, if all that it read was true together. */
        ROLL_BACK,
        /**
         * Goes on like {@link #CONTINUE}, but locks only for the first step after the program's last check. Its other steps wait for
         * nobody, and a later part must check them. It may not write. From protocol version 5.
         */
        CONTINUE_WITH_ONE_STEP_LOCKED;

        public boolean continues() {
            return this != COMMIT && this != ROLL_BACK;
        }
    }

    /**
     * A program that writes nothing, served by the node that gets it. A stale read skips the check with the lock
     * manager; its version says how old it is. {@link ErrorCode#UNAVAILABLE} means: ask the lock manager.
     */
    record Read(ProgramRef program, byte[] arguments, boolean stale) implements Local, WithProgram {}

    /** Succeeds too if the table exists with the same definition. */
    record CreateTable(TableDefinition definition) implements Command {}

    /** Takes effect at once, since no row is rewritten. */
    record ChangeTable(String table, TableChange change) implements Command {}

    /** Gives a {@linkplain Drafts draft} its final name, which must be free. */
    record FinishDraft(String table) implements Command {}

    record DropTable(String table) implements Command {}

    /** Answered once the build has begun; {@link Index#state} in the schema tells when it has ended. */
    record CreateIndex(String table, IndexDefinition definition) implements Command {}

    record DropIndex(String table, String index) implements Command {}

    /** The result is the current {@link Schema}. */
    record ReadSchema() implements Command {}

    /** The version of the answer is the {@link LeaseId}. */
    record GrantLease(int ttlMs) implements Command {}

    /** The lease then lasts at least its TTL from when this was sent. The result is that TTL, as a varint. */
    record RenewLease(LeaseId lease) implements Command {}

    /** Answered once the lease is closed. Its rows go soon after. */
    record EndLease(LeaseId lease) implements Command {}

    /**
     * Starts a stream of {@link Reply.Changes} that carry this call's sequence number. The answer's version is where
     * the stream starts, and its result a {@link WatchTarget}.
     *
     * @param prefix leading key columns, or none; or that of {@link ReplacedRows}
     * @param after null for changes after every transaction acknowledged before this call
     * @param lastIsStart from version 6: the prefix's last value is only the beginning of its column
     */
    record Watch(String table, List<Value> prefix, @Nullable Version after, boolean lastIsStart) implements Local {
        public Watch(String table, List<Value> prefix, @Nullable Version after) {
            this(table, prefix, after, false);
        }
    }

    /**
     * From version 4. The result is a {@link Schema} of the tables of these ids and names alone, with the names that their columns had at a recent
     * version. {@link ErrorCode#UNAVAILABLE} means that this node does not know them, although another may. A name stands for
     * the table that a watch after that version would get, and for that the node tells as much as it knows.
     */
    record ReadPastTables(Version at, List<Integer> tableIds, List<String> names) implements Local {}

    /**
     * From version 5. Reads the first of the disk commits after one version and up to another, which must be committed. The result
     * is a {@link ChangePage}. With no tables it has all that the commits wrote, in the form that a continuous backup stores.
     *
     * @param prefix leading key columns, if there is one table
     * @param seen what the watcher knows of the epoch of {@code after}. That of another epoch is ignored
     * @param creditBytes from version 6: the size of page that a distant watcher wants, or zero for the usual one
     * @param isReplay from version 7: an era or a divergence is no gap, since the reader takes no row's present state from the log
     */
    record ReadChanges(
            List<String> tables,
            List<Value> prefix,
            Version after,
            Version until,
            HistoryPosition seen,
            int creditBytes,
            boolean isReplay)
            implements Local {
        public static final int USUAL_BYTES = 128 << 10;

        /** About as much as TCP lets a connection have on its way, so a stream of small pages would be no faster. */
        public static final int MOST_CREDIT_BYTES = 4 << 20;

        public ReadChanges(
                List<String> tables, List<Value> prefix, Version after, Version until, HistoryPosition seen) {
            this(tables, prefix, after, until, seen, 0, false);
        }

        public ReadChanges withCredit(int bytes) {
            return new ReadChanges(tables, prefix, after, until, seen, bytes > USUAL_BYTES ? bytes : 0, isReplay);
        }

        public ReadChanges asReplay(boolean replays) {
            return new ReadChanges(tables, prefix, after, until, seen, creditBytes, replays);
        }

        public ReadChanges from(Version start, HistoryPosition known) {
            return new ReadChanges(tables, prefix, start, until, known, creditBytes, isReplay);
        }

        public boolean isForBackup() {
            return tables.isEmpty();
        }
    }

    /** From version 6. A request about the cluster's place in a pair of sites, in a format that only nodes and their tools know. */
    record Site(byte[] request, boolean writes) implements Command {}

    /** An operator's request to this node, such as {@code status}. The argument and the result are JSON. */
    record Admin(String action, String argument) implements Local {}
}
