package io.twinlog.client;

import io.twinlog.client.internal.ClientCore;
import io.twinlog.client.internal.ColumnNames;
import io.twinlog.client.internal.Decoding;
import io.twinlog.client.internal.Subscription;
import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A stream of changes that outlives any node. Its listener gets one event at a time and may block: the
 * stream then pauses, and goes on where it stopped or with a {@link WatchEvent.Gap}.
 */
public final class Watch implements AutoCloseable {
    /** What feeds a watch. Only the event thread may start and stop it. */
    interface Source {
        void start();

        boolean isFollowing();

        boolean isPaused();

        void stop();
    }

    private static final long FIRST_PAUSE = 10 * Timing.MS;
    private static final long LONGEST_PAUSE = 2000 * Timing.MS;

    private final Calls calls;
    private final Mailbox mailbox;
    private final Consumer<WatchEvent> listener;

    /** Null if the listener gets all that the source gives. */
    private final @Nullable WatchedRows rows;

    private final Source source;
    private final CompletableFuture<Watch> started;
    private volatile @Nullable Version droppedAt;
    private volatile Version start = Version.ZERO;
    private volatile boolean closed;

    /** The listener has heard of all up to here. Null before its first event. */
    private @Nullable Version reached;

    private Watch(Calls calls, Mailbox mailbox, Consumer<WatchEvent> listener, Function<Watch, Source> source) {
        this(calls, mailbox, null, listener, source);
    }

    private Watch(
            Calls calls,
            Mailbox mailbox,
            @Nullable WatchedRows rows,
            Consumer<WatchEvent> listener,
            Function<Watch, Source> source) {
        this.rows = rows;
        this.calls = calls;
        this.mailbox = mailbox;
        this.listener = listener;
        this.started = calls.promise();
        this.source = source.apply(this);
    }

    /** @param eager whether the listener must hear at once when only the version has moved, or changes were missed */
    static CompletableFuture<Watch> open(
            Calls calls,
            String table,
            List<Value> prefix,
            @Nullable Version after,
            Mailbox mailbox,
            boolean eager,
            Consumer<WatchEvent> listener) {
        Command.Watch what = new Command.Watch(table, List.copyOf(prefix), after);
        Calls.check(what);
        return new Watch(calls, mailbox, listener, watch -> watch.new Feed(what, eager)).begin();
    }

    /**
     * Watches the rows of a scan.
     *
     * @param present null unless it begins with the present rows
     */
    static CompletableFuture<Watch> open(
            Calls calls,
            Scan scan,
            @Nullable Version after,
            @Nullable PresentRows present,
            Consumer<WatchEvent> listener) {
        return underSchema(calls, schema -> {
            Mailbox mailbox = new Mailbox(calls.driver());
            if (present == null) {
                return WatchedRows.after(after, scan, schema, calls)
                        .thenCompose(rows -> open(calls, rows, after, mailbox, listener));
            }
            Table table = schema.table(scan.table());
            WatchedRows rows = new WatchedRows(scan, table);
            if (!table.definition().ordered() && scan.prefix().values().isEmpty()) {
                throw ErrorCode.BAD_REQUEST.failure(
                        "table " + table.name() + " was created with ordered set to false, so a"
                                + " watch that begins with the present rows needs a prefix that fixes column "
                                + table.columnAt(0).name());
            }
            Scan ofThisTable = scan.withOrigin(
                    Scan.Origin.of(table, schema.identities().of(table.id()).madeIn(), null, 0));
            return new Watch(
                            calls,
                            mailbox,
                            listener,
                            watch -> new ListingFeed(calls, table, ofThisTable, rows, mailbox, present, watch))
                    .begin();
        });
    }

    static CompletableFuture<Watch> open(
            Calls calls, WatchedRows rows, @Nullable Version after, Mailbox mailbox, Consumer<WatchEvent> listener) {
        Command.Watch what = rows.command(after);
        Calls.check(what);
        return new Watch(calls, mailbox, rows, listener, watch -> watch.new Feed(what, false)).begin();
    }

    /** Watches several tables, which are all in memory or all on disk. */
    static CompletableFuture<Watch> open(
            Calls calls, List<String> names, @Nullable Version after, boolean isReplay, Consumer<WatchEvent> listener) {
        List<String> tables = names.stream().distinct().toList();
        if (tables.isEmpty()) {
            throw TwinlogException.of(ErrorCode.BAD_REQUEST, "a watch needs a table");
        }
        Mailbox mailbox = new Mailbox(calls.driver());
        return underSchema(calls, schema -> {
            Failure.checkLimit(tables.size(), Limits.TABLES_PER_WATCH, "tables in a watch");
            tables.forEach(table -> Calls.check(new Command.Watch(table, List.of(), after)));
            boolean inMemory = areInMemory(tables, after, schema);
            Function<Watch, Source> source = watch -> inMemory
                    ? new MergedFeed(calls, tables, after, mailbox, watch)
                    : new ChangeFeed(
                            watch.reader(tables, List.of(), isReplay), calls, after, watch::onStarted, watch::refuse);
            return new Watch(calls, mailbox, listener, source).begin();
        });
    }

    /** A table that has taken its name since the watch's version does not tell where its predecessor was. */
    private static boolean areInMemory(List<String> names, @Nullable Version after, Schema schema) {
        List<Table> tables =
                names.stream().flatMap(name -> schema.find(name).stream()).toList();
        return tables.stream().allMatch(table -> table.definition().storage() == Storage.MEMORY)
                && tables.stream()
                        .anyMatch(table -> after == null
                                || after.epoch() == 0
                                || schema.identities()
                                                .of(table.id())
                                                .nameFreedAt()
                                                .compareTo(after)
                                        <= 0);
    }

    /** A watch that starts once its caller has cancelled the future is closed. */
    private static CompletableFuture<Watch> underSchema(Calls calls, Function<Schema, CompletableFuture<Watch>> open) {
        CompletableFuture<Watch> opened = calls.promise();
        var unused = new Tables(calls)
                .schemaAsync()
                .thenCompose(schema -> TwinlogException.translating(() -> open.apply(schema)))
                .whenComplete((watch, error) -> {
                    if (error != null) {
                        opened.completeExceptionally(TwinlogException.unwrap(error));
                    } else if (!opened.complete(watch)) {
                        watch.close();
                    }
                });
        return opened;
    }

    private CompletableFuture<Watch> begin() {
        calls.driver().execute(() -> guard(source::start));
        return started;
    }

    private ChangeReader reader(List<String> tables, List<Value> prefix, boolean isReplay) {
        return new ChangeReader(calls, tables, prefix, isReplay, mailbox, this::tell);
    }

    void refuse(Throwable cause) {
        started.completeExceptionally(cause);
    }

    void onStarted(Version after) {
        start = after;
        if (!started.complete(this)) {
            close();
        }
    }

    /** The version after which the stream began. */
    public Version start() {
        return start;
    }

    /**
     * Whether a node is feeding this watch now. It is false while the watch looks for a node that is in touch with the
     * cluster, while it is paused for a slow listener, and once it has ended. Silence then does not mean that nothing changes.
     */
    public boolean isFollowing() {
        return !closed && source.isFollowing();
    }

    /** Whether it waits for listeners, its own or others, to finish with earlier changes, or for its turn to read the change log. */
    public boolean isPaused() {
        return !closed && source.isPaused();
    }

    /** The version at which its table was dropped, if the watch has followed it up to there. */
    public Optional<Version> droppedAt() {
        return Optional.ofNullable(droppedAt);
    }

    /** The listener gets no more events, except one that it may be handling now. */
    @Override
    public void close() {
        closed = true;
        calls.driver().execute(source::stop);
    }

    /** Only the mailbox may call it. */
    void tell(WatchEvent event) {
        guard(() -> {
            if (rows != null && event instanceof WatchEvent.Changes batch) {
                if (!batch.changes().stream().allMatch(change -> rows.areOfTheTableOf(change.row()))) {
                    endWithGap(TwinlogException.of(
                            ErrorCode.NO_SUCH_TABLE, "the table " + rows.tableName() + " was dropped"));
                    return;
                }
                batch.changes().removeIf(change -> !rows.include(change.row()));
            }
            if (event instanceof WatchEvent.Changes batch) {
                reached = batch.through();
            } else if (event instanceof WatchEvent.Gap gap) {
                reached = gap.resumesAfter();
            } else if (event instanceof WatchEvent.Reset reset) {
                reached = reset.start();
            }
            callListener(() -> listener.accept(event));
        });
    }

    /** Ends it where the listener stands, since changes after that were missed. Only the mailbox may call it. */
    void endWithGap(TwinlogException cause) {
        tell(new WatchEvent.Gap(reached == null ? start : reached));
        tell(new WatchEvent.Ended(cause));
        close();
    }

    /** A listener that throws must not stop the feed. */
    void callListener(Runnable call) {
        try {
            if (!closed) {
                call.run();
            }
        } catch (RuntimeException | Error mistake) {
            calls.report(mistake);
        }
    }

    /** Takes a step of the feed. If that throws, the watch is refused or ends, and so neither hangs nor skips a change in silence. */
    void guard(Runnable step) {
        try {
            step.run();
        } catch (TwinlogException refusal) {
            fail(refusal);
        } catch (RuntimeException bug) {
            calls.report(bug);
            fail(TwinlogException.of(ErrorCode.INTERNAL, "the watch failed unexpectedly: " + bug));
        }
    }

    private void fail(TwinlogException cause) {
        boolean owesEnd = !closed && !started.completeExceptionally(cause);
        close();
        if (owesEnd) {
            mailbox.execute(() -> listener.accept(new WatchEvent.Ended(cause)));
        }
    }

    void onDropped(Version at) {
        droppedAt = at;
    }

    /** @param waits whether a full heap is waited out */
    private WatchEvent decodeOr(
            WatchEvent gap, boolean waits, Reply.Changes batch, ColumnNames names, Decoding shared) {
        for (long pause = FIRST_PAUSE; ; pause = Math.min(2 * pause, LONGEST_PAUSE)) {
            try {
                WatchEvent.Changes common =
                        shared.under(names.schema(), WatchEvent.Changes.class, () -> decode(batch, names));
                // A listener may reorder its list.
                return new WatchEvent.Changes(new ArrayList<>(common.changes()), batch.through());
            } catch (OutOfMemoryError full) {
                calls.report(full);
                if (!waits || closed || calls.core().isClosed()) {
                    return gap;
                }
                LockSupport.parkNanos(pause);
            }
        }
    }

    private WatchEvent.Changes decode(Reply.Changes batch, ColumnNames names) {
        List<WatchEvent.Change> changes = new ArrayList<>(batch.changes().size());
        for (Reply.Change change : batch.changes()) {
            Version version = new Version(batch.through().epoch(), change.position(), change.diskIndex());
            changes.add(decode(change, version, batch.tableId(), names));
        }
        return new WatchEvent.Changes(changes, batch.through());
    }

    static WatchEvent.Change decode(Reply.Change change, Version version, int tableId, ColumnNames names) {
        return new WatchEvent.Change(
                version,
                row(names, tableId, change.key(), change.oldValue()),
                row(names, tableId, change.key(), change.newValue()),
                change.cause(),
                change.timeMillis() == 0 ? null : Instant.ofEpochMilli(change.timeMillis()));
    }

    private static @Nullable Row row(ColumnNames names, int tableId, byte[] key, byte @Nullable [] value) {
        return value == null ? null : new Row(tableId, names, new StoredRow(key, value));
    }

    private final class Feed implements Source, Subscription.Listener {
        private final GapFiller filler;
        private final Subscription subscription;
        private final boolean eager;

        Feed(Command.Watch what, boolean eager) {
            this.eager = eager;
            // The change log is read by whole columns, and the listener leaves out the rest.
            int whole = what.prefix().size() - (what.lastIsStart() ? 1 : 0);
            ChangeReader reader = reader(List.of(what.table()), what.prefix().subList(0, whole), false);
            filler = new GapFiller(reader, this, this::cancel);
            subscription = new Subscription(
                            what.table(), what.prefix(), what.after(), calls.terms(), eager, eager ? this : filler)
                    .withLastAsStart(what.lastIsStart());
        }

        private void cancel() {
            calls.core().watches().cancel(subscription);
        }

        @Override
        public void start() {
            calls.core().watch(subscription);
        }

        @Override
        public boolean isFollowing() {
            return subscription.isFed(calls.timing()) && !filler.isFilling();
        }

        @Override
        public boolean isPaused() {
            return subscription.awaitsRoom()
                    || filler.isPaused()
                    || (filler.isFilling() && subscription.isFed(calls.timing()));
        }

        @Override
        public void stop() {
            cancel();
            filler.onEnded(ClientCore.CLOSURE);
        }

        @Override
        public void onStarted(Version after) {
            Watch.this.onStarted(after);
        }

        @Override
        public void onChanges(Reply.Changes batch, Schema schema, Decoding shared, Runnable finished) {
            ColumnNames names = calls.core().catalog().namesOf(schema);
            boolean waits = !eager && filler.isInChangeLog();
            WatchEvent gap = new WatchEvent.Gap(batch.through());
            mailbox.execute(() -> {
                try {
                    guard(() -> tell(decodeOr(gap, waits, batch, names, shared)));
                } finally {
                    finished.run();
                }
            });
        }

        @Override
        public void onReset(Version epochStart) {
            mailbox.execute(() -> tell(new WatchEvent.Reset(epochStart)));
        }

        @Override
        public void onGap(Version resumesAfter) {
            mailbox.execute(() -> tell(new WatchEvent.Gap(resumesAfter)));
        }

        @Override
        public void onDropped(Version at) {
            Watch.this.onDropped(at);
        }

        @Override
        public void onEnded(Reply.Failed why) {
            TwinlogException cause = TwinlogException.of(why);
            if (!started.completeExceptionally(cause)) {
                mailbox.execute(() -> tell(new WatchEvent.Ended(cause)));
            }
        }
    }
}
