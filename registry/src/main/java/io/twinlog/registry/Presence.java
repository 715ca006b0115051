package io.twinlog.registry;

import io.twinlog.client.Lease;
import io.twinlog.client.Row;
import io.twinlog.client.StandingLease;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.DeleteCause;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.ReplacedRows;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A broker's lease and its watches on the two tables. Whenever one of them breaks it mends it, and begins a new term. */
final class Presence {
    interface Events {
        void onNewTerm();

        /** The connection was displaced, or another broker asks whether it is live. */
        void onNotice(String connection, boolean isQuestion, boolean cleanedUp);

        /** Its row was deleted, by its release or by anybody. */
        void onDeleted(String connection);

        /** No term will follow. */
        void onEnded(TwinlogException cause);
    }

    private static final int LONGEST_PAUSE = Integer.MAX_VALUE;

    /** How long a token may be refused before the rights count as revoked. Its successor may be on its way to the file. */
    private static final long TOKEN_PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

    /** Once it is set, no term begins without that watch. */
    volatile boolean watchesReplacedRows;

    private final Twinlog db;
    private final Programs programs;
    private final String broker;
    private final Events events;
    private volatile @Nullable Term term;
    private @Nullable Watches watches;
    private OptionalLong refusedSince = OptionalLong.empty();
    private @Nullable StandingLease leases;
    private boolean hasWarned;
    private boolean closed;

    Presence(Twinlog db, Programs programs, String broker, Events events) {
        this.db = db;
        this.programs = programs;
        this.broker = broker;
        this.events = events;
    }

    /** Completes once the first term has begun. */
    CompletableFuture<Boolean> open(Duration ttl) {
        return startWatch(db.tables()::createAsync)
                .thenCompose(watching -> db.leases().keepAsync(ttl, this::onLease))
                .thenApply(this::keep)
                .whenComplete((opened, error) -> {
                    if (error != null) {
                        var unused = close();
                    }
                });
    }

    Term term() {
        return Objects.requireNonNull(term);
    }

    private synchronized boolean keep(StandingLease standing) {
        leases = standing;
        if (closed) {
            var unused = standing.closeAsync();
        } else if (term == null) {
            // The first lease ended before its listener could run, and the next is on its way.
            term = new Term(db, standing.current());
        }
        return true;
    }

    private synchronized CompletableFuture<Boolean> startWatch(Function<TableDefinition, CompletableFuture<?>> create) {
        Watches next = new Watches();
        watches = next;
        return createTables(create)
                .thenCompose(created -> watchClients(next))
                .thenCompose(watching ->
                        next.add(programs.notices, List.of(Value.of(broker)), event -> onEvent(event, this::onNotice)))
                .whenComplete((watching, error) -> next.onStarted(error == null));
    }

    /** Below feature level 5 it watches them only to hear of a drop. */
    private CompletableFuture<Boolean> watchClients(Watches next) {
        return next.add(
                        programs.clients,
                        new ReplacedRows("broker", broker).toPrefix(),
                        event -> onEvent(event, this::onReplaced))
                .thenApply(watching -> {
                    watchesReplacedRows = true;
                    return true;
                })
                .exceptionallyCompose(error -> {
                    if (!hasCode(error, ErrorCode.BAD_REQUEST)) {
                        return CompletableFuture.failedFuture(error);
                    }
                    return watchesReplacedRows
                            ? CompletableFuture.failedFuture(lackOfLevel())
                            : next.add(programs.clients, List.of(Value.of(broker)), event -> {});
                });
    }

    /** Begins to watch for deletes, unless it does. That needs feature level 6, so call it now and then. */
    synchronized void watchDeletes() {
        Watches present = watches;
        if (present == null || !present.started || present.over || present.hasDeletes) {
            return;
        }
        present.hasDeletes = true;
        var unused = present.add(programs.clients, new ReplacedRows("broker", broker, true).toPrefix(), this::onDeletes)
                .whenComplete((watching, error) -> {
                    synchronized (this) {
                        present.hasDeletes = error == null;
                        if (present.over) {
                            present.close();
                        }
                    }
                });
    }

    /** The rows of an ended lease are left to the next term. The audit's rounds make up for a gap. */
    private void onDeletes(WatchEvent event) {
        if (event instanceof WatchEvent.Changes batch) {
            for (WatchEvent.Change change : batch.changes()) {
                if (change.cause() != DeleteCause.LEASE
                        && change.row().value("connection") instanceof Value.Text connection) {
                    events.onDeleted(connection.value());
                }
            }
        }
    }

    static TwinlogException lackOfLevel() {
        return TwinlogException.of(ErrorCode.UNAVAILABLE, "a node has not yet learned of feature level 5");
    }

    /** Replaces the watches, unless that is under way. */
    synchronized void renewWatches() {
        if (watches != null && watches.started) {
            watches.onEnded();
        }
    }

    CompletableFuture<Boolean> createTables(Function<TableDefinition, CompletableFuture<?>> create) {
        return create.apply(programs.clientsTable())
                .thenCompose(created -> create.apply(programs.noticesTable()))
                .thenCompose(created -> programs.addedColumns.additions().isEmpty()
                        ? CompletableFuture.completedFuture(true)
                        : addColumns());
    }

    /** A broker that may not change the table waits for somebody who may. */
    private CompletableFuture<Boolean> addColumns() {
        return db.tables().schemaAsync().thenCompose(schema -> {
            if (schema.find(programs.clients).filter(this::hasAddedColumns).isPresent()) {
                return CompletableFuture.completedFuture(true);
            }
            return db.tables()
                    .changeAsync(programs.clients, programs.addedColumns)
                    .thenApply(added -> true)
                    .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                            hasCode(error, ErrorCode.FORBIDDEN) ? lackOfColumns() : error));
        });
    }

    private TwinlogException lackOfColumns() {
        String flags = programs.addedColumns.additions().stream()
                .map(added -> " --add " + added.column().name() + ":"
                        + added.column().type().name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining());
        return TwinlogException.of(
                ErrorCode.NO_SUCH_COLUMN,
                "this broker may not add the columns that it needs. Run: twinlog table change " + programs.clients
                        + flags);
    }

    private boolean hasAddedColumns(Table clients) {
        return programs.addedColumns.additions().stream()
                .allMatch(added -> clients.definition().columns().contains(added.column()));
    }

    private static boolean hasCode(Throwable error, ErrorCode code) {
        return TwinlogException.unwrap(error) instanceof TwinlogException failure && failure.code() == code;
    }

    private void onLease(Lease lease) {
        if (db.isClosed()) {
            events.onEnded(TwinlogException.closed());
            return;
        }
        synchronized (this) {
            term = new Term(db, lease);
        }
        events.onNewTerm();
    }

    /** A reset needs nothing here, since it also ends the lease. */
    private void onEvent(WatchEvent event, Consumer<WatchEvent.Change> onChange) {
        if (event instanceof WatchEvent.Changes batch) {
            batch.changes().forEach(onChange);
        } else if (event instanceof WatchEvent.Gap) {
            afterMissedNotices();
        }
    }

    private void onNotice(WatchEvent.Change change) {
        Row notice = change.newRow();
        if (notice != null) {
            events.onNotice(
                    notice.getString("connection"),
                    notice.getBoolean("isQuestion"),
                    notice.getLong("slot") < Programs.SLOTS);
        }
    }

    private void onReplaced(WatchEvent.Change change) {
        Row before = Objects.requireNonNull(change.oldRow());
        if (Programs.isSilentTakeover(before, change.row())) {
            events.onNotice(before.getString("connection"), false, true);
        }
    }

    private void afterMissedNotices() {
        synchronized (this) {
            Term ending = term;
            if (ending == null) {
                return;
            }
            term = new Term(db, ending.lease);
        }
        events.onNewTerm();
    }

    private synchronized void watchAgain() {
        if (closed) {
            return;
        }
        var unused = startWatch(this::createIfAllowed).whenComplete((started, error) -> {
            if (error == null) {
                noteWatching();
                db.threads().newListenerQueue().execute(this::afterMissedNotices);
            } else if (TwinlogException.unwrap(error) instanceof TwinlogException failure && isFinal(failure)) {
                events.onEnded(failure);
            } else {
                db.threads().backOff(LONGEST_PAUSE, this::watchAgain);
            }
        });
    }

    /** Somebody else may create it. The watch then tells a missing table from revoked rights. */
    private CompletableFuture<?> createIfAllowed(TableDefinition table) {
        return db.tables().createAsync(table).thenApply(created -> true).exceptionallyCompose(error -> {
            if (hasCode(error, ErrorCode.FORBIDDEN)) {
                warnOnce(table);
                return CompletableFuture.completedFuture(false);
            }
            return CompletableFuture.failedFuture(error);
        });
    }

    private synchronized void warnOnce(TableDefinition table) {
        if (!hasWarned) {
            hasWarned = true;
            System.getLogger(Registry.class.getName())
                    .log(
                            Level.WARNING,
                            "{0} admits nobody without the table {1}, which it may not create",
                            broker,
                            table.name());
        }
    }

    private synchronized void noteAccepted() {
        refusedSince = OptionalLong.empty();
    }

    private synchronized void noteWatching() {
        hasWarned = false;
        noteAccepted();
    }

    private synchronized boolean isFinal(TwinlogException failure) {
        if (!Trouble.isAboutToken(failure)) {
            noteAccepted();
            return !Trouble.passes(failure)
                    && failure.code() != ErrorCode.NO_SUCH_TABLE
                    && failure.code() != ErrorCode.NO_SUCH_COLUMN;
        }
        long now = db.threads().now();
        refusedSince = OptionalLong.of(refusedSince.orElse(now));
        return now - refusedSince.getAsLong() > TOKEN_PATIENCE_NANOS;
    }

    /** Ending the lease removes all of the broker's rows. If the cluster cannot be told, the lease runs out by itself. */
    synchronized CompletableFuture<Boolean> close() {
        closed = true;
        if (watches != null) {
            watches.close();
        }
        return leases == null ? CompletableFuture.completedFuture(true) : leases.closeAsync();
    }

    /** Watches that begin and end together. The presence guards them. */
    private final class Watches {
        private final List<Watch> all = new ArrayList<>();
        private boolean started;
        private boolean over;
        private boolean hasDeletes;

        CompletableFuture<Boolean> add(String table, List<Value> prefix, Consumer<WatchEvent> listener) {
            return db.watchAsync(table, prefix, null, event -> {
                        if (event instanceof WatchEvent.Ended) {
                            onEnded();
                        } else {
                            listener.accept(event);
                        }
                    })
                    .thenApply(watch -> {
                        synchronized (Presence.this) {
                            return all.add(watch);
                        }
                    });
        }

        void onStarted(boolean succeeded) {
            synchronized (Presence.this) {
                started = succeeded;
                if (over || !succeeded) {
                    close();
                    replace();
                } else {
                    watchDeletes();
                }
            }
        }

        private void onEnded() {
            synchronized (Presence.this) {
                close();
                replace();
            }
        }

        /** Only once, and not after a failed start, which its caller repeats. */
        private void replace() {
            if (started) {
                started = false;
                watchAgain();
            }
        }

        void close() {
            over = true;
            all.forEach(Watch::close);
        }
    }
}
