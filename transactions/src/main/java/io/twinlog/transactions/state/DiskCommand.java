package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the disk log from the lock manager. All but a higher {@link Register} need the current registration. */
public sealed interface DiskCommand {
    int FORMAT = 1;
    int REGISTER = 0;
    int COMMIT = 1;
    int SETTLE = 2;
    int TIME = 3;
    int KEEP_FORMER_TABLES = 4;
    int TIMED_COMMIT = 5;
    int TEND_CHANGE_LOG = 6;
    int KEEP_FORMER_TABLES_THROUGH_ERAS = 7;
    int AUTHORED_COMMIT = 8;
    int TEND_CHANGE_LOG_THROUGH_ERAS = 9;
    int BATCH = 16;

    long registration();

    /** The transactions that it commits, in their order. */
    default List<Commit> commits() {
        return List.of();
    }

    record Register(long registration) implements DiskCommand {}

    /**
     * The commit point of a disk or mixed transaction.
     *
     * @param call with a client id of zero for the store's own work, whose outcome nobody will ask for
     * @param writes both parts, as {@link Writes}
     */
    record Commit(
            long registration,
            CallId call,
            byte[] result,
            @Nullable SchemaChange schemaChange,
            byte[] writes,
            CommitTime time,
            Author author)
            implements DiskCommand {
        public Commit(
                long registration, CallId call, byte[] result, @Nullable SchemaChange schemaChange, byte[] writes) {
            this(registration, call, result, schemaChange, writes, CommitTime.UNKNOWN);
        }

        public Commit(
                long registration,
                CallId call,
                byte[] result,
                @Nullable SchemaChange schemaChange,
                byte[] writes,
                CommitTime time) {
            this(registration, call, result, schemaChange, writes, time, Author.UNKNOWN);
        }

        @Override
        public List<Commit> commits() {
            return List.of(this);
        }

        Commit withWrites(byte[] others) {
            return new Commit(registration, call, result, schemaChange, others, time, author);
        }

        private static Commit read(long registration, CommitTime time, Author author, ByteSource in) {
            return new Commit(
                    registration, CallId.read(in), in.readBytes(), SchemaChange.read(in), in.readBytes(), time, author);
        }

        int bytes() {
            return result.length + writes.length;
        }
    }

    /**
     * From feature level 7: two or more commits with one registration and one time. Each takes a disk index of its own, and is published
     * and settled like a lone one. See journal/disk-batches.md.
     */
    record Batch(long registration, List<Commit> commits) implements DiskCommand {
        private void write(ByteSink out) {
            commits.getFirst().time.write(out).writeVarLong(commits.size());
            Author last = Author.UNKNOWN;
            for (Commit commit : commits) {
                boolean isOfAnother = !commit.author.equals(last);
                out.writeBoolean(isOfAnother);
                if (isOfAnother) {
                    last = commit.author;
                    last.write(out);
                }
                commit.call.write(out);
                SchemaChange.write(commit.schemaChange, out.writeBytes(commit.result));
                out.writeBytes(commit.writes);
            }
        }

        private static Batch read(long registration, ByteSource in) {
            CommitTime time = CommitTime.read(in);
            List<Commit> commits = new ArrayList<>();
            Author author = Author.UNKNOWN;
            for (int left = in.readVarInt(); left > 0; left--) {
                author = in.readBoolean() ? Author.read(in) : author;
                commits.add(Commit.read(registration, time, author, in));
            }
            if (commits.size() < 2) {
                throw new MalformedException("the disk log has a batch of " + commits.size() + " commits");
            }
            return new Batch(registration, commits);
        }
    }

    /**
     * Housekeeping.
     *
     * @param positions the memory log has committed this many of the oldest commits in the outbox, at these positions
     * @param confirmed outcomes that their clients have
     * @param abandoned outcomes whose clients are gone without them
     */
    record Settle(long registration, List<Long> positions, List<CallId> confirmed, List<CallId> abandoned)
            implements DiskCommand {}

    /** From feature level 4. */
    record Time(long registration, StoredTime time) implements DiskCommand {}

    /**
     * From feature level 4. From here on the table store keeps the definitions that tables have had.
     *
     * @param throughEras from level 6
     */
    record KeepFormerTables(long registration, boolean throughEras) implements DiskCommand {}

    /**
     * From feature level 5. Begins the {@link ChangeLog} after {@code trustedAfter}, or changes its outline.
     *
     * @param firstSegment those with lower numbers are deleted
     * @param history the random part of the present epoch's {@link io.twinlog.protocol.HistoryId}
     * @param throughEras from level 8: no era erases the log from here on
     */
    record TendChangeLog(
            long registration,
            long nowMillis,
            Version trustedAfter,
            boolean opensSegment,
            int firstSegment,
            BackupProgress backups,
            long history,
            boolean throughEras)
            implements DiskCommand {}

    default byte[] encode() {
        int bytes = this instanceof Commit lone
                ? lone.result().length
                : commits().stream().mapToInt(commit -> commit.bytes() + 24).sum();
        ByteSink out = new ByteSink(bytes + 64).writeByte(FORMAT).writeVarLong(registration());
        switch (this) {
            case Register _ -> out.writeByte(REGISTER);
            case Commit commit -> {
                if (!commit.author().equals(Author.UNKNOWN)) {
                    commit.author().write(commit.time().write(out.writeByte(AUTHORED_COMMIT)));
                } else if (commit.time().equals(CommitTime.UNKNOWN)) {
                    out.writeByte(COMMIT);
                } else {
                    commit.time().write(out.writeByte(TIMED_COMMIT));
                }
                commit.call().write(out);
                SchemaChange.write(commit.schemaChange(), out.writeBytes(commit.result()));
                return out.writeVarLong(commit.writes().length).toByteArrayWith(commit.writes());
            }
            case Batch batch -> batch.write(out.writeByte(BATCH));
            case Time stored -> stored.time().write(out.writeByte(TIME));
            case KeepFormerTables keep ->
                out.writeByte(keep.throughEras() ? KEEP_FORMER_TABLES_THROUGH_ERAS : KEEP_FORMER_TABLES);
            case TendChangeLog tend -> {
                out.writeByte(tend.throughEras() ? TEND_CHANGE_LOG_THROUGH_ERAS : TEND_CHANGE_LOG);
                tend.trustedAfter().write(out.writeVarLong(tend.nowMillis()));
                tend.backups()
                        .write(out.writeBoolean(tend.opensSegment()).writeVarLong(tend.firstSegment()))
                        .writeLong(tend.history());
            }
            case Settle settle ->
                out.writeByte(SETTLE)
                        .writeList(settle.positions(), (position, to) -> to.writeVarLong(position))
                        .writeList(settle.confirmed(), CallId::write)
                        .writeList(settle.abandoned(), CallId::write);
        }
        return out.toByteArray();
    }

    static DiskCommand decode(byte[] command) {
        ByteSource in = new ByteSource(command);
        int format = in.readByte();
        if (format != FORMAT) {
            throw new MalformedException("the disk log has an entry of format " + format);
        }
        long registration = in.readVarLong();
        int kind = in.readByte();
        CommitTime time = kind == TIMED_COMMIT || kind == AUTHORED_COMMIT ? CommitTime.read(in) : CommitTime.UNKNOWN;
        Author author = kind == AUTHORED_COMMIT ? Author.read(in) : Author.UNKNOWN;
        return switch (kind) {
            case REGISTER -> new Register(registration);
            case COMMIT, TIMED_COMMIT, AUTHORED_COMMIT -> Commit.read(registration, time, author, in);
            case BATCH -> Batch.read(registration, in);
            case TEND_CHANGE_LOG, TEND_CHANGE_LOG_THROUGH_ERAS ->
                new TendChangeLog(
                        registration,
                        in.readVarLong(),
                        Version.read(in),
                        in.readBoolean(),
                        in.readVarInt(),
                        BackupProgress.read(in),
                        in.readLong(),
                        kind == TEND_CHANGE_LOG_THROUGH_ERAS);
            case TIME -> new Time(registration, StoredTime.read(in));
            case KEEP_FORMER_TABLES -> new KeepFormerTables(registration, false);
            case KEEP_FORMER_TABLES_THROUGH_ERAS -> new KeepFormerTables(registration, true);
            case SETTLE ->
                new Settle(
                        registration,
                        in.readList(ByteSource::readVarLong),
                        in.readList(CallId::read),
                        in.readList(CallId::read));
            default -> throw new MalformedException("the disk log has an entry of kind " + kind);
        };
    }
}
