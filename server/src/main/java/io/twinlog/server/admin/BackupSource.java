package io.twinlog.server.admin;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.node.AdminHandler;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.Store;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import io.twinlog.server.storage.RocksStore;
import io.twinlog.transactions.admission.ClientConnection;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the admin actions of a backup. A checkpoint belongs to the connection that asked for it and goes when that
 * closes, and a node holds one at a time.
 */
public final class BackupSource implements AdminHandler {
    static final String PREFIX = "backup-";

    /** Answers with the last committed index of the disk log if this node is the lock manager, and otherwise zero. */
    public static final String POSITION = PREFIX + "position";
    /** Takes an index that the checkpoint must include, and answers with its size in bytes. */
    public static final String BEGIN = PREFIX + "begin";
    /** As {@link #BEGIN}, for a caller that takes dropped values out if the node lacks the room. */
    public static final String BEGIN_AND_REDACT = PREFIX + "begin-and-redact";
    /** As {@link #BEGIN_AND_REDACT}, for a caller that knows feature level 6. It belongs to that level. */
    public static final String BEGIN_AT_LEVEL_6 = PREFIX + "begin-at-level-6";
    /** The same for feature level 7. */
    public static final String BEGIN_AT_LEVEL_7 = PREFIX + "begin-at-level-7";

    public static final String BEGIN_AT_LEVEL_8 = PREFIX + "begin-at-level-8";

    /** As {@link #BEGIN}, after a refusal with {@link #CANNOT_WRITE}. The caller makes the checkpoint itself, from the rows. */
    public static final String BEGIN_ROWS = PREFIX + "begin-rows";

    /** Takes a part's number, and answers with the part as a string of base 64, empty past the end. */
    public static final String READ = PREFIX + "read";

    /** A caller that waits asks for the position once a second. This many in a row outlast a failover. */
    static final int MOST_UNREADY_LOOKS = 10;

    public static final String BEHIND = "has not caught up";
    public static final String CANNOT_WRITE =
            "cannot write a checkpoint, so only the command of release 0.7 or later can take a backup";

    /** It must not contain {@link #CANNOT_WRITE}, at which any command asks for the rows. */
    static final String NEEDS_LATER_COMMAND =
            "has a disk that takes no writes, so only the command of its own release can take a backup";

    private final RocksStore tables;
    private final Supplier<ClusterStatus> status;
    private final Supplier<String> doubt;
    private final BooleanSupplier readyButForWrites;
    private final Consumer<LongConsumer> confirm;
    private final LongSupplier expiryMillis;
    private final IntSupplier featureLevel;
    private @Nullable Backup backup;

    /** The levels that callers know, who have been told to ask for the rows. That request itself names none. */
    private final Map<ClientConnection, Integer> offeredRows = new HashMap<>();

    private @Nullable CompletionStage<String> watchedInterruption;

    /** The backup that the store is working for. That work cannot be broken off, so a later backup waits for its end. */
    private @Nullable Backup inStore;

    /** One backup, from its request until its connection closes or the store fails. */
    private static final class Backup {
        final ClientConnection owner;
        final long index;
        final String action;
        final Set<Long> unanswered = new LinkedHashSet<>();
        Store.@Nullable Checkpoint checkpoint;

        /** The last request to begin it. */
        long begunBy;

        int unreadyLooks;

        Backup(ClientConnection owner, long index, String action) {
            this.action = action;
            this.owner = owner;
            this.index = index;
        }
    }

    /**
     * @param doubt says why this node's disk rows may be wrong; empty if nothing says so
     * @param confirm gives an index that covers every disk commit acknowledged so far, once a majority has confirmed that, or never
     * @param expiryMillis gives a time that the clock by which rows expire has reached
     */
    BackupSource(
            RocksStore tables,
            Supplier<ClusterStatus> status,
            BooleanSupplier readyButForWrites,
            Supplier<String> doubt,
            Consumer<LongConsumer> confirm,
            LongSupplier expiryMillis,
            IntSupplier featureLevel) {
        this.featureLevel = featureLevel;
        this.expiryMillis = expiryMillis;
        this.doubt = doubt;
        this.readyButForWrites = readyButForWrites;
        this.confirm = confirm;
        this.tables = tables;
        this.status = status;
    }

    /** The latest way to begin that a node at this level knows. */
    public static String beginAt(int level) {
        return level >= FeatureLevel.RELEASE_0_9
                ? BEGIN_AT_LEVEL_8
                : level == FeatureLevel.RELEASE_0_8 ? BEGIN_AT_LEVEL_7 : BEGIN_AT_LEVEL_6;
    }

    @Override
    public void handle(ClientConnection connection, long sequence, Command.Admin admin) {
        Input argument = Json.parse(admin.argument());
        switch (admin.action()) {
            case POSITION -> {
                endIfStuck(connection);
                tellPosition(connection, sequence);
            }
            case BEGIN, BEGIN_AND_REDACT, BEGIN_AT_LEVEL_6, BEGIN_AT_LEVEL_7, BEGIN_AT_LEVEL_8, BEGIN_ROWS ->
                begin(connection, sequence, argument.integer(0, Long.MAX_VALUE), admin.action());
            case READ -> read(connection, sequence, (int) argument.integer(0, Integer.MAX_VALUE));
            default -> throw ErrorCode.BAD_REQUEST.failure("there is no action " + Failure.quote(admin.action()));
        }
    }

    /**
     * The command of an earlier release copies the level from the status into its backup, and its follower must read that again. So it is
     * told no level that it lacks, and the checkpoint carries the true one.
     */
    int highestLevelFor(ClientConnection connection) {
        return levelOfCaller(backup != null && backup.owner.equals(connection) ? backup.action : "");
    }

    private static int levelOfCaller(String action) {
        return switch (action) {
            case BEGIN_AND_REDACT -> FeatureLevel.RELEASE_0_6;
            case BEGIN_AT_LEVEL_6 -> FeatureLevel.RELEASE_0_7;
            case BEGIN_AT_LEVEL_7 -> FeatureLevel.RELEASE_0_8;
            default -> FeatureLevel.HIGHEST;
        };
    }

    /** A lock manager that was replaced may not know it. A backup's owner asks only for a sign of life. */
    private void tellPosition(ClientConnection connection, long sequence) {
        long position = position();
        if (position == 0 || (backup != null && backup.owner.equals(connection))) {
            send(connection, sequence, "0");
        } else {
            confirm.accept(index -> send(connection, sequence, Long.toString(Math.max(position, index))));
        }
    }

    private boolean endIfInDoubt() {
        String why = doubt.get();
        if (!why.isEmpty()) {
            end("gives no backup while it is in doubt: " + why);
        }
        return !why.isEmpty();
    }

    private long position() {
        ClusterStatus now = status.get();
        if (!now.node().equals(now.disk().leader())) {
            return 0;
        }
        // Tables that take no writes may never get to the last committed entry.
        return now.ready()
                ? now.disk().commitIndex()
                : readyButForWrites.getAsBoolean() ? now.disk().appliedIndex() : 0;
    }

    /** A disk that hangs reports no fault, and never calls back. */
    private void endIfStuck(ClientConnection asker) {
        Backup begun = backup;
        if (begun != null && begun.owner.equals(asker)) {
            tables.tryRead();
            ClusterStatus now = status.get();
            begun.unreadyLooks = now.ready() ? 0 : begun.unreadyLooks + 1;
            if (begun.unreadyLooks >= MOST_UNREADY_LOOKS) {
                end("is no longer ready: " + now.waitingFor());
            }
        }
    }

    private void begin(ClientConnection connection, long sequence, long index, String action) {
        if (backup != null && !backup.owner.equals(connection)) {
            throw ErrorCode.BAD_REQUEST.failure(status.get().node() + " is already serving a backup");
        }
        if (backup != null && backup.index == index && backup.action.equals(action)) {
            join(backup, sequence);
            return;
        }
        end("was asked to begin again");
        Backup begun = new Backup(connection, index, action);
        join(begun, sequence);
        backup = begun;
        if (action.equals(BEGIN_ROWS)) {
            freezeRows(begun);
        } else if (readyButForWrites.getAsBoolean()) {
            offeredRows.put(connection, levelOfCaller(action));
            end(mayHaveRows(connection) ? CANNOT_WRITE : NEEDS_LATER_COMMAND);
        } else {
            endWhenTheStoreFails();
            if (inStore == null) {
                verify(begun);
            }
        }
    }

    /** The caller writes the tables anew, and would leave out whatever its release does not know. */
    private boolean mayHaveRows(ClientConnection connection) {
        return featureLevel.getAsInt() <= offeredRows.getOrDefault(connection, 0);
    }

    private void freezeRows(Backup begun) {
        if (!mayHaveRows(begun.owner)) {
            end(NEEDS_LATER_COMMAND);
        } else if (!readyButForWrites.getAsBoolean() || status.get().disk().appliedIndex() < begun.index) {
            end(BEHIND);
        } else if (!endIfInDoubt()) {
            tables.rowsForBackup(expiryMillis.getAsLong(), rows -> lend(rows, begun));
        }
    }

    /** It takes long, and the tables may be replaced by older ones meanwhile, so the index is checked again after it. */
    private void verify(Backup begun) {
        ifStillPossible(
                begun,
                () -> tables.verify(() -> {
                    onStoreDone(begun);
                    ifStillPossible(begun, () -> checkpoint(begun));
                }));
    }

    private void onStoreDone(Backup served) {
        if (served.equals(inStore)) {
            inStore = null;
            if (backup != null && !backup.equals(served)) {
                verify(backup);
            }
        }
    }

    /** Large tables can take longer than a call may wait, so a caller that asks again goes on waiting for the same work. */
    private void join(Backup begun, long sequence) {
        begun.unanswered.remove(begun.begunBy);
        begun.unanswered.add(sequence);
        begun.begunBy = sequence;
        if (begun.checkpoint != null) {
            answer(begun, sequence, Long.toString(begun.checkpoint.totalBytes()));
        }
    }

    private void checkpoint(Backup begun) {
        int level = featureLevel.getAsInt();
        boolean callerRedacts = !begun.action.equals(BEGIN) && level <= highestLevelFor(begun.owner);
        tables.checkpointForBackup(callerRedacts, level, expiryMillis.getAsLong(), made -> lend(made, begun), why -> {
            onStoreDone(begun);
            if (begun.equals(backup)) {
                end(why);
            }
        });
    }

    /** A store that has failed never calls back, so its callers would wait for their whole timeout. */
    private void endWhenTheStoreFails() {
        CompletionStage<String> interruption = tables.interruption();
        if (!interruption.equals(watchedInterruption)
                || interruption.toCompletableFuture().isDone()) {
            watchedInterruption = interruption;
            var _ = interruption.thenAccept(why -> {
                inStore = null;
                end("cannot use its tables: " + why);
            });
        }
    }

    private void ifStillPossible(Backup begun, Runnable storeWork) {
        if (!begun.equals(backup) || endIfInDoubt()) {
            return;
        }
        ClusterStatus now = status.get();
        if (now.ready() && now.disk().appliedIndex() >= begun.index) {
            inStore = begun;
            storeWork.run();
        } else {
            end(BEHIND);
        }
    }

    private void lend(Store.Checkpoint made, Backup begun) {
        onStoreDone(begun);
        if (begun.equals(backup)) {
            begun.checkpoint = made;
            answer(begun, begun.begunBy, Long.toString(made.totalBytes()));
        } else {
            made.release();
        }
    }

    private void read(ClientConnection connection, long sequence, int part) {
        Backup begun = backup;
        if (begun == null || begun.checkpoint == null || !begun.owner.equals(connection)) {
            throw ErrorCode.BAD_REQUEST.failure("this connection has begun no backup, or the backup has ended");
        }
        begun.unanswered.add(sequence);
        begun.checkpoint.read(part, bytes -> {
            if (bytes.length == 0 && begun.action.equals(BEGIN_ROWS) && begun.equals(backup)) {
                end("has opened its tables anew");
            }
            answer(begun, sequence, '"' + Base64.getEncoder().encodeToString(bytes) + '"');
        });
    }

    private void answer(Backup begun, long sequence, String json) {
        begun.unreadyLooks = 0;
        if (!endIfInDoubt() && begun.unanswered.remove(sequence)) {
            send(begun.owner, sequence, json);
        }
    }

    private void send(ClientConnection connection, long sequence, String json) {
        connection.send(new Reply.Done(sequence, status.get().epoch(), 0, json.getBytes(StandardCharsets.US_ASCII)));
    }

    /** Refuses all that the present backup still waits for, and frees its files. */
    private void end(String whatThisNodeDid) {
        Backup ended = backup;
        if (ended == null) {
            return;
        }
        backup = null;
        if (ended.checkpoint != null) {
            ended.checkpoint.release();
        }
        ClusterStatus now = status.get();
        for (long sequence : ended.unanswered) {
            ended.owner.send(
                    new Reply.Failed(sequence, now.epoch(), ErrorCode.UNAVAILABLE, now.node() + " " + whatThisNodeDid));
        }
        ended.unanswered.clear();
    }

    @Override
    public void onClosed(ClientConnection connection) {
        offeredRows.remove(connection);
        if (backup != null && backup.owner.equals(connection)) {
            backup.unanswered.clear();
            end("lost the connection");
        }
    }
}
