package io.twinlog.client;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A local copy of a table, for look-ups that may be a moment old. It never goes back in time. Changes arrive in commit
 * order, row by row, so a reader can see part of a transaction. After a reset or a gap it lists the table again.
 */
public final class Mirror implements AutoCloseable {
    private static final int PAGE_ROWS = 5000;

    private final Calls calls;
    private final Table table;
    private final Scan scan;
    private final Mailbox mailbox;
    private final CompletableFuture<Mirror> firstFilled;

    private volatile RowMap rows;
    private volatile Version version = Version.ZERO;
    private volatile boolean following;
    private volatile boolean closed;
    private volatile @Nullable Watch watch;
    // The rest belongs to the mailbox.
    private Version watchedThrough = Version.ZERO;
    private @Nullable Listing listing;

    /** A new copy, made of pages from different moments, and whole once the watch has passed the last of them. */
    private final class Listing {
        final RowMap rows = new RowMap(table);
        /** The watch has the last word on these keys, whatever a page says. */
        final Set<RowMap.Key> changed = new HashSet<>();

        Version newestPage = Version.ZERO;
        boolean listed;
    }

    private Mirror(Calls calls, Table table, List<Value> prefix) {
        this.calls = calls;
        this.table = table;
        this.rows = new RowMap(table);
        this.listing = new Listing();
        this.mailbox = new Mailbox(calls.driver());
        this.firstFilled = calls.promise();
        if (prefix.size() > table.keyColumns()) {
            throw TwinlogException.of(ErrorCode.BAD_REQUEST, "the prefix is longer than the key of " + table.name());
        }
        Columns leading = Columns.NONE;
        for (int slot = 0; slot < prefix.size(); slot++) {
            leading = leading.and(table.columnAt(slot).name(), prefix.get(slot));
        }
        this.scan = Scan.of(table.name()).prefix(leading).limit(PAGE_ROWS);
    }

    static CompletableFuture<Mirror> open(Calls calls, String name, List<Value> prefix) {
        return new Tables(calls).schemaAsync().thenCompose(schema -> {
            Mirror mirror = new Mirror(calls, TwinlogException.translating(() -> schema.table(name)), prefix);
            return Watch.open(calls, name, prefix, null, mirror.mailbox, mirror::onEvent)
                    .thenCompose(mirror::follow);
        });
    }

    private CompletableFuture<Mirror> follow(Watch started) {
        watch = started;
        mailbox.execute(() -> listAgain(latest(watchedThrough, started.start())));
        return firstFilled;
    }

    public Optional<Row> get(String key) {
        return get(List.of(Value.of(key)));
    }

    public Optional<Row> get(List<Value> key) {
        return Optional.ofNullable(rows.get(Keys.encode(key)));
    }

    /** The rows whose leading key columns have these values, in no promised order. */
    public Collection<Row> withPrefix(List<Value> prefix) {
        return rows.withPrefix(Keys.encode(prefix));
    }

    public Collection<Row> rows() {
        return withPrefix(List.of());
    }

    /** Every change up to this version is in the copy. */
    public Version version() {
        return version;
    }

    /** False while it lists the table again, and for good once it is closed or the table is dropped. */
    public boolean isFollowing() {
        return following && !closed;
    }

    @Override
    public void close() {
        closed = true;
        Watch open = watch;
        if (open != null) {
            open.close();
        }
    }

    private void onEvent(WatchEvent event) {
        if (event instanceof WatchEvent.Changes batch) {
            batch.changes().forEach(this::apply);
            watchedThrough = batch.through();
            publish();
        } else if (event instanceof WatchEvent.Reset reset) {
            listAgain(reset.start());
            if (table.definition().storage() == Storage.MEMORY) {
                rows = new RowMap(table);
                version = reset.start();
            }
        } else if (event instanceof WatchEvent.Gap gap) {
            listAgain(gap.resumesAfter());
        } else if (event instanceof WatchEvent.Ended ended) {
            fail(ended.cause());
        }
    }

    private void apply(WatchEvent.Change change) {
        RowMap target = listing == null ? rows : listing.rows;
        if (change.newRow() == null) {
            target.remove(change.row());
        } else {
            target.put(change.row());
        }
        if (listing != null && !listing.listed) {
            listing.changed.add(RowMap.Key.of(change.row()));
        }
    }

    private void listAgain(Version watchedFrom) {
        following = false;
        watchedThrough = watchedFrom;
        listing = new Listing();
        fetch(listing, scan);
    }

    private void fetch(Listing into, Scan next) {
        if (into == listing && !closed) {
            var unused = new Reads(calls, false)
                    .scanAsync(next)
                    .whenCompleteAsync((page, error) -> onPage(into, next, page, error), mailbox);
        }
    }

    /** A page from a newer epoch does no harm: the watch reports the reset before it can pass that page. */
    private void onPage(Listing into, Scan asked, Page page, @Nullable Throwable error) {
        if (into != listing) {
            return;
        }
        if (error != null) {
            Throwable cause = TwinlogException.unwrap(error);
            if (cause instanceof TwinlogException.Refused && firstFilled.isDone()) {
                var unused =
                        calls.after(calls.timing().longestBackoff()).thenRunAsync(() -> fetch(into, asked), mailbox);
            } else {
                fail(cause);
            }
            return;
        }
        if (page.more()) {
            fetch(into, page.next(scan));
        }
        for (Row row : page.rows()) {
            if (!into.changed.contains(RowMap.Key.of(row))) {
                into.rows.put(row);
            }
        }
        into.newestPage = latest(into.newestPage, page.version());
        into.listed = !page.more();
        publish();
    }

    private void publish() {
        if (listing == null) {
            version = watchedThrough;
        } else if (listing.listed && watchedThrough.compareTo(listing.newestPage) >= 0) {
            rows = listing.rows;
            version = watchedThrough;
            listing = null;
            following = true;
            firstFilled.complete(this);
        }
    }

    private void fail(Throwable cause) {
        close();
        firstFilled.completeExceptionally(cause);
    }

    private static Version latest(Version one, Version other) {
        return one.compareTo(other) >= 0 ? one : other;
    }
}
