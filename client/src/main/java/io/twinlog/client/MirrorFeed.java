package io.twinlog.client;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy of one table, until it is dropped, from a watch and a listing. After a reset or a gap it lists the table
 * again. Everything here runs in the mailbox.
 */
final class MirrorFeed {
    private static final int PAGE_ROWS = 5000;

    /** The watch has taken the prefix, so a page gets these errors only if the names in it now mean other columns. */
    static final Set<ErrorCode> MISNAMED =
            Set.of(ErrorCode.NO_SUCH_COLUMN, ErrorCode.WRONG_TYPE, ErrorCode.BAD_REQUEST);

    interface Listener {
        /** These rows hold every change up to this version. */
        void onWhole(RowMap rows, Version version);

        /** The rows fall behind until they are whole again. */
        void onListing();

        /** A reset has emptied the table. */
        void onEmptied(Version epochStart);

        /** Nothing follows. */
        void onEnded(Throwable cause);
    }

    /** A new copy, made of pages from different moments, and whole once the watch has passed the last of them. */
    private final class Listing {
        final RowMap rows = new RowMap(table, MirrorFeed.this::newestDefinition);

        /** The watch has the last word on these keys, whatever a page says. */
        final Set<RowMap.Key> changed = new HashSet<>();

        /** Its scan names columns, so it holds only while they keep these names. */
        final Table named = newestDefinition();

        final Scan.Origin origin = Scan.Origin.of(named, madeIn, null, 0);
        final Scan scan =
                Scan.of(table.name()).prefix(leadingColumns(named, prefix)).limit(PAGE_ROWS);

        Version newestPage = Version.ZERO;
        boolean listed;
    }

    private final Calls calls;
    private final Table table;
    private final long madeIn;
    private final Mailbox mailbox;
    private final Currency currency;
    private final Listener listener;
    private final List<Value> prefix;
    private RowMap rows;
    private Version watchedThrough = Version.ZERO;
    private @Nullable Listing listing;
    private @Nullable Watch watch;
    private long progressedAt;
    private int renamings;
    private long askedAt;

    /** It is set while the copy changes. If it stays set, an error such as a full heap has left the copy incomplete. */
    private boolean torn;

    private boolean everWhole;
    private boolean closed;

    MirrorFeed(
            Calls calls,
            Table table,
            long madeIn,
            List<Value> prefix,
            Mailbox mailbox,
            Currency currency,
            Listener listener) {
        this.calls = calls;
        this.table = table;
        this.madeIn = madeIn;
        this.mailbox = mailbox;
        this.currency = currency;
        this.listener = listener;
        this.rows = new RowMap(table, this::newestDefinition);
        this.prefix = prefix;
        this.listing = new Listing();
        this.progressedAt = calls.timing().now();
        this.askedAt = progressedAt;
        var unused = Watch.open(calls, table.name(), prefix, null, mailbox, true, this::onEventOrTear)
                .whenCompleteAsync(this::onWatchStarted, mailbox);
    }

    private Table newestDefinition() {
        Schema newest = calls.client().catalog.newest();
        return isIn(newest) ? newest.table(table.name()) : table;
    }

    private boolean isIn(Schema schema) {
        return schema.find(table.name())
                        .filter(found -> found.id() == table.id())
                        .isPresent()
                && !HistoryId.differ(madeIn, schema.identities().of(table.id()).madeIn());
    }

    private static Columns leadingColumns(Table table, List<Value> prefix) {
        if (prefix.size() > table.keyColumns()) {
            throw TwinlogException.of(ErrorCode.BAD_REQUEST, "the prefix is longer than the key of " + table.name());
        }
        Columns leading = Columns.NONE;
        for (int slot = 0; slot < prefix.size(); slot++) {
            leading = leading.and(table.columnAt(slot).name(), prefix.get(slot));
        }
        return leading;
    }

    /** When it last got a page, or its watch last moved. */
    long progressedAt() {
        return progressedAt;
    }

    /** Whether an error has cut some of its work short, so that it will never be whole again. */
    boolean isBroken() {
        boolean awaitsPage = listing != null && !listing.listed;
        return torn
                || (awaitsPage
                        && calls.timing().now() - askedAt
                                > 3 * calls.timeoutNanos() + 2 * calls.timing().longestBackoff());
    }

    void close() {
        closed = true;
        listing = null;
        if (watch != null) {
            watch.close();
        }
    }

    private void onWatchStarted(Watch started, @Nullable Throwable error) {
        watch = started;
        if (closed) {
            close();
        } else if (error != null) {
            end(TwinlogException.unwrap(error));
        } else {
            listAgain(latest(watchedThrough, started.start()));
        }
    }

    private void onEventOrTear(WatchEvent event) {
        if (!closed && !torn) {
            torn = true;
            onEvent(event);
            torn = false;
        }
    }

    private void onEvent(WatchEvent event) {
        if (event instanceof WatchEvent.Changes batch) {
            apply(batch.changes());
            watchedThrough = batch.through();
            progressedAt = calls.timing().now();
            publish();
        } else if (event instanceof WatchEvent.Reset reset) {
            listAgain(reset.start());
            if (table.definition().storage() == Storage.MEMORY) {
                listener.onEmptied(reset.start());
            }
        } else if (event instanceof WatchEvent.Gap gap) {
            listAgain(gap.resumesAfter());
        } else if (event instanceof WatchEvent.Ended ended) {
            end(ended.cause());
        }
    }

    private void apply(List<WatchEvent.Change> changes) {
        (listing == null ? rows : listing.rows).apply(changes);
        if (listing != null && !listing.listed) {
            for (WatchEvent.Change change : changes) {
                listing.changed.add(RowMap.Key.of(change.row()));
            }
        }
    }

    private void listAgain(Version watchedFrom) {
        listener.onListing();
        watchedThrough = watchedFrom;
        listing = new Listing();
        fetch(listing, listing.scan);
    }

    /**
     * Every page must come from the table that this was made for, and then the watch is on that table too. A page from a
     * newer epoch does no harm, since the watch reports the reset before it can pass that page.
     */
    private void fetch(Listing into, Scan next) {
        if (into == listing) {
            askedAt = calls.timing().now();
            long warilyAskedAt = calls.timing().wary();
            var unused = new Reads(calls, false)
                    .scanAsync(next.withOrigin(into.origin))
                    .whenCompleteAsync(
                            (page, error) -> {
                                if (into == listing && error == null && !torn) {
                                    torn = true;
                                    onPage(into, page, warilyAskedAt);
                                    torn = false;
                                } else if (into == listing && error != null) {
                                    onPageFailed(into, next, TwinlogException.unwrap(error));
                                }
                            },
                            mailbox);
        }
    }

    private void onPageFailed(Listing into, Scan asked, Throwable cause) {
        if (cause instanceof TwinlogException.Refused && everWhole) {
            var unused = calls.after(calls.timing().longestBackoff()).thenRunAsync(() -> fetch(into, asked), mailbox);
        } else if (cause instanceof TwinlogException error && MISNAMED.contains(error.code())) {
            var unused = calls.after(calls.timing().backoff(renamings++))
                    .thenCompose(due -> new Tables(calls).schemaAsync())
                    .whenCompleteAsync((schema, failure) -> onSchema(into, asked, schema, failure), mailbox);
        } else {
            end(cause);
        }
    }

    /** The listing's names no longer fit, because the table was replaced or a column of its key renamed. */
    private void onSchema(Listing into, Scan asked, Schema schema, @Nullable Throwable failure) {
        if (into != listing) {
            return;
        } else if (failure != null) {
            onPageFailed(into, asked, TwinlogException.unwrap(failure));
        } else if (!isIn(schema)) {
            end(TwinlogException.of(ErrorCode.NO_SUCH_TABLE, "the table " + table.name() + " was dropped"));
        } else {
            listAgain(watchedThrough);
        }
    }

    private void onPage(Listing into, Page page, long warilyAskedAt) {
        progressedAt = calls.timing().now();
        renamings = 0;
        if (page.more()) {
            fetch(into, page.next(into.scan));
        } else {
            currency.mark(page.version(), warilyAskedAt);
        }
        for (Row row : page.rows()) {
            if (!into.changed.contains(RowMap.Key.of(row))) {
                into.rows.load(row);
            }
        }
        into.newestPage = latest(into.newestPage, page.version());
        into.listed = !page.more();
        publish();
    }

    private void publish() {
        if (listing != null && listing.listed && watchedThrough.compareTo(listing.newestPage) >= 0) {
            rows = listing.rows;
            listing = null;
            everWhole = true;
        }
        if (listing == null) {
            listener.onWhole(rows, watchedThrough);
        }
    }

    void end(Throwable cause) {
        close();
        listener.onEnded(cause);
    }

    private static Version latest(Version one, Version other) {
        return one.compareTo(other) >= 0 ? one : other;
    }
}
