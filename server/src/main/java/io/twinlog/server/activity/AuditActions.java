package io.twinlog.server.activity;

import static io.twinlog.server.security.OwnActivity.NOTE;

import io.twinlog.node.AdminHandler;
import io.twinlog.node.Node;
import io.twinlog.node.activity.AuditEntry;
import io.twinlog.node.watches.AuditReads;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Version;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.AuditWords;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.MemoryState;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** The node's side of {@link Audit}. It passes any other action on, and notes those that are orders. */
public final class AuditActions implements AdminHandler {
    static final String READ = "audit-read";
    static final String NOT_ON_A_REPLICA = "a read replica has no audit trail";

    /** The arguments of these hold no secret. Those of other actions may. */
    private static final Map<String, String> ORDERS = Map.ofEntries(
            Map.entry("seats-change", "change seats"),
            Map.entry("seats-edit", "change seats"),
            Map.entry("seats-lost", "declare seats lost"),
            Map.entry("seats-prevail", "prevail"),
            Map.entry("verify-trusting", "trust a seat"),
            Map.entry("clock-confirm", "confirm clock"),
            Map.entry(ActivityActions.CLOSE_CLIENT, "close client"));

    private static final String BEGINS_BACKUP = "backup-begin";

    /** The longest note fits, with every character escaped. */
    private static final int ARGUMENT_CHARS = 256 << 10;

    /** A node that cannot catch up in this time answers with what it has. */
    private static final long CATCH_UP_MILLIS = 1000;

    private static final long LOOK_MILLIS = 5;
    private static final long PATIENCE_SECONDS = 10;

    public record Noted(boolean noted) {}

    private final Node node;
    private final Executor loop;
    private final Answering answering;
    private final AdminHandler others;
    private final OrderFile kept;

    public AuditActions(Node node, Executor loop, OrderFile kept, AdminHandler others) {
        this.node = node;
        this.loop = loop;
        this.answering = new Answering(node, loop);
        this.others = others;
        this.kept = kept;
        kept.orders().forEach(order -> {
            node.activity().audit.addAction(order);
            node.auditCourier().whenDelivered(() -> kept.forget(order));
        });
        node.activity().audit.keepRefusalsWith(this::secure);
    }

    /** Completes once the note is in this node's folder or in the trail, or after a second. A replica has only the trail. */
    private CompletableFuture<?> secure(AuditNote note) {
        CompletableFuture<Boolean> safe = new CompletableFuture<>();
        var _ = kept.keep(note).thenApply(isStored -> isStored && safe.complete(true));
        loop.execute(() -> node.auditCourier().whenDelivered(() -> {
            kept.forget(note);
            safe.complete(true);
        }));
        return safe.completeOnTimeout(false, OrderFile.PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void handle(ClientConnection connection, long sequence, Command.Admin command) {
        String action = command.action();
        if (action.equals(READ) || action.equals(NOTE)) {
            Failure.checkLimit(command.argument().length(), ARGUMENT_CHARS, "characters in an operator's request");
            Input wish = Json.parse(command.argument());
            CompletableFuture<?> result = action.equals(READ) ? read(wish) : note(connection, wish);
            answering.send(connection, sequence, inTime(result));
        } else if (ORDERS.containsKey(action)) {
            String target = command.argument().equals("{}") ? "" : command.argument();
            order(new Noting(connection, new AuditWords(ORDERS.get(action), target)), sequence, command);
        } else {
            // A backup belongs to its connection, so that must be passed on as it is.
            if (action.startsWith(BEGINS_BACKUP)) {
                var _ = addAction(connection, new AuditWords("begin backup", ""), "");
            }
            others.handle(connection, sequence, command);
        }
    }

    private static <T> CompletableFuture<T> inTime(CompletableFuture<T> coming) {
        return coming.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        error instanceof TimeoutException
                                ? ErrorCode.TIMED_OUT.failure("the audit trail could not be reached in time")
                                : error));
    }

    /** An order can take minutes, and may end the node that got it. So it is noted at once, and again if it fails. */
    private void order(Noting connection, long sequence, Command.Admin command) {
        connection.note("");
        try {
            others.handle(connection, sequence, command);
        } catch (Failure refusal) {
            connection.note(String.valueOf(refusal.getMessage()));
            throw refusal;
        }
    }

    private AuditNote addAction(ClientConnection connection, AuditWords words, String failure) {
        return node.activity()
                .audit
                .addAction(connection.principal(), connection.origin().address(), words, failure);
    }

    private CompletableFuture<Noted> note(ClientConnection connection, Input wish) {
        if (node.cluster().featureLevel() < FeatureLevel.RELEASE_0_8) {
            return CompletableFuture.completedFuture(new Noted(false));
        }
        AuditWords words = new AuditWords(
                AuditEntry.STATED + wish.field("action").text(),
                wish.field("target").text());
        String refusal = wish.optional("refusal", Input::text, "");
        node.activity().audit.addStated(connection.origin(), connection.isAdmin(), words, refusal);
        CompletableFuture<Noted> noted = new CompletableFuture<>();
        node.auditCourier().whenDelivered(() -> noted.complete(new Noted(true)));
        return noted;
    }

    private CompletableFuture<AuditReads.Page> read(Input wish) {
        AuditReads.Query query = new AuditReads.Query(
                wish.optional("after", after -> after.checkText(Version::parse), Version.ZERO),
                wish.optional("sinceMillis", since -> since.integer(0, Long.MAX_VALUE), 0L),
                wish.optional("actionsOnly", Input::bool, false),
                wish.optional("credential", Input::text, ""),
                wish.optional("table", Input::text, ""),
                (int) wish.field("limit").integer(1, Audit.MOST_LINES));
        if (node.cluster().replicaSource() != null) {
            throw ErrorCode.UNAVAILABLE.failure(NOT_ON_A_REPLICA);
        }
        // Only the last page need wait until the node has caught up.
        return node.auditReads(query)
                .read(node.disk().changesWrittenThrough())
                .thenCompose(page -> page.more()
                        ? CompletableFuture.completedFuture(page)
                        : catchUp().thenCompose(head -> node.auditReads(query).read(head)));
    }

    /** Gives a version through which the store has the change log. It covers all that was acknowledged, unless the node is behind. */
    private CompletableFuture<Version> catchUp() {
        DiskState disk = node.disk();
        MemoryState memory = node.engine().memory();
        long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(CATCH_UP_MILLIS);
        CompletableFuture<Long> published = new CompletableFuture<>();
        node.engine()
                .whenCurrent(memory, () -> published.complete(memory.committed().publishedDiskIndex()));
        return until(() -> published.isDone() && disk.settledThrough() >= published.join(), endNanos)
                .thenCompose(_ -> {
                    Version head = disk.changeLog().head().version();
                    long index = disk.settledThrough();
                    return until(() -> disk.writtenThrough() >= index, endNanos)
                            .thenApply(isWritten -> isWritten ? head : disk.changesWrittenThrough());
                });
    }

    /** It completes on the loop. */
    private CompletableFuture<Boolean> until(BooleanSupplier holds, long endNanos) {
        if (holds.getAsBoolean() || System.nanoTime() - endNanos >= 0) {
            return CompletableFuture.completedFuture(holds.getAsBoolean());
        }
        Executor later = CompletableFuture.delayedExecutor(LOOK_MILLIS, TimeUnit.MILLISECONDS, loop);
        return CompletableFuture.completedFuture(true).thenComposeAsync(_ -> until(holds, endNanos), later);
    }

    @Override
    public boolean isReport(Command.Admin command) {
        return command.action().equals(READ) || others.isReport(command);
    }

    @Override
    public void onClosed(ClientConnection connection) {
        others.onClosed(connection);
    }

    /** Notes an order's failure, and holds its answer until its notes would outlast this process. */
    private final class Noting extends ClientConnection.Forwarding {
        private final AuditWords words;
        private CompletableFuture<?> stored = CompletableFuture.completedFuture(true);

        Noting(ClientConnection connection, AuditWords words) {
            super(connection);
            this.words = words;
        }

        void note(String failure) {
            stored = secure(addAction(this, words, failure));
        }

        @Override
        public void send(Reply reply) {
            if (reply instanceof Reply.Failed failed) {
                note(failed.message());
            }
            var _ = stored.thenRunAsync(() -> super.send(reply), stored.isDone() ? Runnable::run : loop);
        }
    }
}
