package io.twinlog.client;

import io.twinlog.client.internal.ClientCore;
import io.twinlog.client.internal.ColumnNames;
import io.twinlog.client.internal.Decoding;
import io.twinlog.client.internal.Subscription;
import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
    private final Source source;
    private final CompletableFuture<Watch> started;
    private volatile @Nullable Version droppedAt;
    private volatile Version start = Version.ZERO;
    private volatile boolean closed;

    private Watch(Calls calls, Mailbox mailbox, Consumer<WatchEvent> listener, Function<Watch, Source> source) {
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

    /** Watches several disk tables. */
    static CompletableFuture<Watch> open(
            Calls calls, List<String> tables, @Nullable Version after, Consumer<WatchEvent> listener) {
        if (tables.isEmpty()) {
            throw TwinlogException.of(ErrorCode.BAD_REQUEST, "a watch needs a table");
        }
        return new Watch(
                        calls,
                        new Mailbox(calls.driver()),
                        listener,
                        watch -> new ChangeFeed(
                                watch.reader(tables, List.of()),
                                calls,
                                after,
                                watch::onStarted,
                                watch.started::completeExceptionally))
                .begin();
    }

    private CompletableFuture<Watch> begin() {
        calls.driver().execute(source::start);
        return started;
    }

    private ChangeReader reader(List<String> tables, List<Value> prefix) {
        return new ChangeReader(calls, tables, prefix, mailbox, this::tell);
    }

    private void onStarted(Version after) {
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

    private void tell(WatchEvent event) {
        if (!closed) {
            listener.accept(event);
        }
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
                Calls.report(full);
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
            changes.add(decode(change, batch.through().epoch(), batch.tableId(), names));
        }
        return new WatchEvent.Changes(changes, batch.through());
    }

    static WatchEvent.Change decode(Reply.Change change, long epoch, int tableId, ColumnNames names) {
        return new WatchEvent.Change(
                new Version(epoch, change.position()),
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
            ChangeReader reader = reader(List.of(what.table()), what.prefix());
            reader.notePublished(Objects.requireNonNullElse(what.after(), Version.ZERO), 0);
            filler = new GapFiller(reader, this, this::cancel);
            subscription = new Subscription(
                    what.table(), what.prefix(), what.after(), calls.terms(), eager, eager ? this : filler);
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
                    tell(decodeOr(gap, waits, batch, names, shared));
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
            droppedAt = at;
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
