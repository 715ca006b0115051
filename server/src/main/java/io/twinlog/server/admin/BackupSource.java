package io.twinlog.server.admin;

import io.twinlog.core.cluster.ClusterStatus;
import io.twinlog.core.node.AdminHandler;
import io.twinlog.core.port.ClientConnection;
import io.twinlog.core.port.Store;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import io.twinlog.server.storage.RocksStore;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.function.Consumer;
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
    /** Takes a part's number, and answers with the part as a string of base 64, empty past the end. */
    public static final String READ = PREFIX + "read";

    private final RocksStore tables;
    private final Supplier<ClusterStatus> status;
    private @Nullable ClientConnection owner;
    private Store.@Nullable Checkpoint checkpoint;

    BackupSource(RocksStore tables, Supplier<ClusterStatus> status) {
        this.tables = tables;
        this.status = status;
    }

    @Override
    public void handle(ClientConnection connection, long sequence, Command.Admin admin) {
        ClusterStatus now = status.get();
        Consumer<String> answer = json ->
                connection.send(new Reply.Done(sequence, now.epoch(), 0, json.getBytes(StandardCharsets.US_ASCII)));
        Runnable refuse = () -> connection.send(
                new Reply.Failed(sequence, now.epoch(), ErrorCode.UNAVAILABLE, now.node() + " has not caught up"));
        Input argument = Json.parse(admin.argument());
        switch (admin.action()) {
            case POSITION -> answer.accept(Long.toString(leads(now) ? now.disk().commitIndex() : 0));
            case BEGIN -> begin(connection, argument.integer(0, Long.MAX_VALUE), answer, refuse);
            case READ -> read(connection, (int) argument.integer(0, Integer.MAX_VALUE), answer);
            default -> throw ErrorCode.BAD_REQUEST.failure("there is no action " + Failure.quote(admin.action()));
        }
    }

    private static boolean leads(ClusterStatus now) {
        return now.ready() && now.node().equals(now.disk().leader());
    }

    private void begin(ClientConnection connection, long index, Consumer<String> answer, Runnable refuse) {
        if (owner != null) {
            throw ErrorCode.BAD_REQUEST.failure(status.get().node() + " is already serving a backup");
        }
        if (!hasApplied(index)) {
            refuse.run();
            return;
        }
        owner = connection;
        tables.verify(() -> {
            // The check is long, and the tables may have been reopened or set aside meanwhile.
            if (hasApplied(index)) {
                tables.checkpoint(made -> lend(made, connection, answer));
            } else {
                onClosed(connection);
                refuse.run();
            }
        });
    }

    private boolean hasApplied(long index) {
        ClusterStatus now = status.get();
        return now.ready() && now.disk().appliedIndex() >= index;
    }

    private void lend(Store.Checkpoint made, ClientConnection connection, Consumer<String> answer) {
        if (connection.equals(owner)) {
            checkpoint = made;
            answer.accept(Long.toString(made.totalBytes()));
        } else {
            made.release();
        }
    }

    private void read(ClientConnection connection, int part, Consumer<String> answer) {
        if (checkpoint == null || !connection.equals(owner)) {
            throw ErrorCode.BAD_REQUEST.failure("this connection has begun no backup");
        }
        checkpoint.read(part, bytes -> answer.accept('"' + Base64.getEncoder().encodeToString(bytes) + '"'));
    }

    @Override
    public void onClosed(ClientConnection connection) {
        if (connection.equals(owner)) {
            if (checkpoint != null) {
                checkpoint.release();
            }
            owner = null;
            checkpoint = null;
        }
    }
}
