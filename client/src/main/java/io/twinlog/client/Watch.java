package io.twinlog.client;

import io.twinlog.client.internal.ColumnNames;
import io.twinlog.client.internal.Decoding;
import io.twinlog.client.internal.Subscription;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A stream of a table's changes that outlives any node. Its listener gets one event at a time and may block: the
 * stream then pauses, and goes on where it stopped or with a {@link WatchEvent.Gap}.
 */
public final class Watch implements AutoCloseable {
    private final Calls calls;
    private final Mailbox mailbox;
    private final Consumer<WatchEvent> listener;
    private final Subscription subscription;
    private final CompletableFuture<Watch> started;
    private volatile Version start = Version.ZERO;
    private volatile boolean closed;

    private Watch(Calls calls, Command.Watch what, Mailbox mailbox, boolean eager, Consumer<WatchEvent> listener) {
        this.calls = calls;
        this.mailbox = mailbox;
        this.listener = listener;
        this.started = calls.promise();
        this.subscription =
                new Subscription(what.table(), what.prefix(), what.after(), calls.terms(), eager, new Feed());
    }

    /** @param eager whether the listener must hear at once when only the version has moved */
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
        Watch watch = new Watch(calls, what, mailbox, eager, listener);
        calls.driver().execute(() -> calls.core().watch(watch.subscription));
        return watch.started;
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
        return !closed && subscription.isFed(calls.timing());
    }

    /** Whether it waits for listeners, its own or others, to finish with earlier changes. */
    public boolean isPaused() {
        return !closed && subscription.awaitsRoom();
    }

    /** The listener gets no more events, except one that it may be handling now. */
    @Override
    public void close() {
        closed = true;
        calls.driver().execute(() -> calls.core().watches().cancel(subscription));
    }

    private void tell(WatchEvent event) {
        if (!closed) {
            listener.accept(event);
        }
    }

    private WatchEvent decodeOr(WatchEvent gap, Reply.Changes batch, ColumnNames names, Decoding shared) {
        try {
            WatchEvent.Changes common =
                    shared.under(names.schema(), WatchEvent.Changes.class, () -> decode(batch, names));
            // A listener may reorder its list.
            return new WatchEvent.Changes(new ArrayList<>(common.changes()), batch.through());
        } catch (OutOfMemoryError full) {
            Calls.report(full);
            return gap;
        }
    }

    private WatchEvent.Changes decode(Reply.Changes batch, ColumnNames names) {
        List<WatchEvent.Change> changes = new ArrayList<>(batch.changes().size());
        for (Reply.Change change : batch.changes()) {
            changes.add(new WatchEvent.Change(
                    new Version(batch.through().epoch(), change.position()),
                    row(names, batch.tableId(), change.key(), change.oldValue()),
                    row(names, batch.tableId(), change.key(), change.newValue()),
                    change.cause()));
        }
        return new WatchEvent.Changes(changes, batch.through());
    }

    private static @Nullable Row row(ColumnNames names, int tableId, byte[] key, byte @Nullable [] value) {
        return value == null ? null : new Row(tableId, names, new StoredRow(key, value));
    }

    private final class Feed implements Subscription.Listener {
        @Override
        public void onStarted(Version after) {
            start = after;
            if (!started.complete(Watch.this)) {
                close();
            }
        }

        @Override
        public void onChanges(Reply.Changes batch, Schema schema, Decoding shared, Runnable finished) {
            ColumnNames names = calls.core().catalog().namesOf(schema);
            WatchEvent gap = new WatchEvent.Gap(batch.through());
            mailbox.execute(() -> {
                try {
                    tell(decodeOr(gap, batch, names, shared));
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
        public void onEnded(Reply.Failed why) {
            TwinlogException cause = TwinlogException.of(why);
            if (!started.completeExceptionally(cause)) {
                mailbox.execute(() -> tell(new WatchEvent.Ended(cause)));
            }
        }
    }
}
