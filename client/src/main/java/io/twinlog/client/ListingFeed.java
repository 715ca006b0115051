package io.twinlog.client;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a watch that begins with the present rows. It passes each page on as it comes, and then follows the changes since the
 * first, less those that their row's page already had. So it holds one key for each page, and no rows. It works in the mailbox.
 */
final class ListingFeed implements Watch.Source {
    private static final long ROW_BYTES = 96;

    /** One pass over the rows, and the changes that follow it. */
    private static final class Listing {
        /** The version of each page but the last, by the last key that it covers. */
        final NavigableMap<byte[], Version> pages = new TreeMap<>(Arrays::compareUnsigned);

        @Nullable
        Version first;

        Version last = Version.ZERO;
        boolean isListed;

        /** It is complete before the first event. */
        CompletableFuture<Watch> changes = new CompletableFuture<>();

        boolean had(WatchEvent.Change change) {
            Map.Entry<byte[], Version> page =
                    pages.ceilingEntry(change.row().stored().key());
            return change.version().compareTo(page == null ? last : page.getValue()) <= 0;
        }
    }

    private final Calls opening;
    private final Calls calls;
    private final boolean isOnDisk;
    private final Scan.Origin origin;
    private final WatchedRows rows;
    private final Mailbox mailbox;
    private final PresentRows present;
    private final Watch watch;

    private Scan scan;
    private Listing listing = new Listing();
    private long epoch;
    private int failures;
    private volatile @Nullable Watch changes;
    private volatile boolean isFailing;
    private volatile boolean stopped;

    /** @param opening its terms apply to the first page alone */
    ListingFeed(
            Calls opening,
            Table table,
            Scan scan,
            WatchedRows rows,
            Mailbox mailbox,
            PresentRows present,
            Watch watch) {
        this.opening = opening;
        this.calls = opening.inEpoch(0).regardless();
        this.isOnDisk = table.definition().storage() == Storage.DISK;
        this.origin = Objects.requireNonNull(scan.origin());
        this.scan = scan;
        this.rows = rows;
        this.mailbox = mailbox;
        this.present = present;
        this.watch = watch;
    }

    @Override
    public void start() {
        inTurn(() -> fetch(scan));
    }

    private void inTurn(Runnable step) {
        mailbox.execute(() -> watch.guard(step));
    }

    private void fetch(Scan next) {
        whenDone(
                new Reads(epoch == 0 ? opening : calls, false).scanAsync(next),
                page -> onPage(next, page),
                () -> fetch(next));
    }

    private <T> void whenDone(CompletableFuture<T> answer, Consumer<T> then, Runnable again) {
        var unused = answer.whenCompleteAsync(
                (result, error) -> {
                    isFailing = error != null;
                    watch.guard(
                            error == null
                                    ? () -> then.accept(result)
                                    : () -> onFailure(TwinlogException.unwrap(error), again));
                },
                mailbox);
    }

    private void onFailure(Throwable error, Runnable again) {
        if (stopped) {
            return;
        } else if (epoch == 0) {
            watch.refuse(error);
        } else if (error instanceof TwinlogException.WrongEpoch) {
            listAgain();
        } else if (ChangeFeed.isPassing(error)) {
            later(again);
        } else if (!(error instanceof TwinlogException cause)) {
            throw new IllegalStateException(error);
        } else if (MirrorFeed.MISNAMED.contains(cause.code())) {
            later(this::listUnderNewNames);
        } else if (cause.code() == ErrorCode.NO_SUCH_TABLE) {
            watch.endWithGap(cause);
        } else {
            watch.tell(new WatchEvent.Ended(cause));
        }
    }

    private void later(Runnable step) {
        long pause = calls.timing().backoff(failures++);
        calls.driver().execute(() -> calls.driver().scheduleBeyondClose(pause, () -> inTurn(step)));
    }

    private void listUnderNewNames() {
        whenDone(
                new Tables(calls)
                        .schemaAsync()
                        .thenApply(schema -> TwinlogException.translating(() -> {
                            Table table = schema.table(origin.table());
                            origin.checkTable(table.id(), schema);
                            return table;
                        })),
                table -> {
                    scan = rows.scanUnder(table)
                            .limit(scan.limit())
                            .withOrigin(Scan.Origin.of(table, origin.madeIn(), null, 0));
                    listAgain();
                },
                this::listUnderNewNames);
    }

    /** A page counts as unread changes do, since its listener may block. */
    private void onPage(Scan asked, Page page) {
        long bytes = page.rows().stream()
                .mapToLong(row ->
                        ROW_BYTES + row.stored().key().length + row.stored().value().length)
                .sum();
        Runnable release = stopped ? null : calls.core().pages().hold(bytes).orElse(null);
        if (release == null) {
            onFailure(
                    TwinlogException.of(ErrorCode.OVERLOADED, "listeners have yet to finish with earlier changes"),
                    () -> fetch(asked));
            return;
        }
        failures = 0;
        try {
            pass(asked, page);
        } finally {
            release.run();
        }
    }

    private void pass(Scan asked, Page page) {
        Version version = page.version();
        if (listing.first == null) {
            listing.first = version;
            begin(version);
        } else if (version.epoch() != epoch) {
            listAgain();
            return;
        }
        Version first = listing.first;
        listing.last = version;
        if (!page.rows().isEmpty()) {
            watch.callListener(() -> present.onRows(page.rows()));
        }
        if (page.more()) {
            whenDone(CompletableFuture.completedFuture(page).thenApply(full -> full.next(asked)), this::goOn, () -> {});
        } else {
            onThrough(first);
            follow(listing, first);
        }
    }

    private void goOn(Scan next) {
        listing.pages.put(
                Keys.encode(next.after().values().values().stream()
                        .map(WatchedRows::valueOf)
                        .toList()),
                listing.last);
        fetch(next);
    }

    private void begin(Version version) {
        Version epochStart = new Version(version.epoch(), 0);
        if (epoch == 0) {
            watch.onStarted(version);
        } else if (version.epoch() == epoch) {
            watch.tell(new WatchEvent.Gap(version));
        } else if (isOnDisk) {
            // The gap comes first, or a reader that resumes after the reset would never hear of it.
            watch.tell(new WatchEvent.Gap(epochStart));
            watch.tell(new WatchEvent.Reset(epochStart));
        } else {
            watch.tell(new WatchEvent.Reset(epochStart));
            watch.tell(new WatchEvent.Gap(version));
        }
        epoch = version.epoch();
    }

    private void follow(Listing of, Version after) {
        of.changes = Watch.open(calls, rows, after, mailbox, event -> watch.guard(() -> onEvent(of, event)));
        whenDone(
                of.changes,
                opened -> {
                    if (of == listing) {
                        changes = opened;
                    }
                    if (stopped || of != listing) {
                        opened.close();
                    }
                },
                () -> follow(of, after));
    }

    private void onEvent(Listing of, WatchEvent event) {
        if (of != listing) {
            return;
        } else if (event instanceof WatchEvent.Changes batch && !of.isListed) {
            onEarlyChanges(batch);
        } else if (event instanceof WatchEvent.Gap || (event instanceof WatchEvent.Reset && !of.isListed)) {
            listAgain();
        } else {
            if (event instanceof WatchEvent.Ended) {
                Objects.requireNonNull(of.changes.getNow(null)).droppedAt().ifPresent(watch::onDropped);
            }
            epoch = event instanceof WatchEvent.Reset reset ? reset.start().epoch() : epoch;
            watch.tell(event);
        }
    }

    /** A reset gives the last disk commits of its epoch new versions, which say nothing of whether a page had them. */
    private void onEarlyChanges(WatchEvent.Changes batch) {
        if (batch.through().isBound()) {
            listAgain();
            return;
        }
        List<WatchEvent.Change> news = new ArrayList<>(batch.changes());
        news.removeIf(listing::had);
        if (!news.isEmpty()) {
            watch.tell(new WatchEvent.Changes(news, batch.through()));
        }
        onThrough(batch.through());
    }

    private void onThrough(Version through) {
        if (through.compareTo(listing.last) >= 0) {
            listing.isListed = true;
            listing.pages.clear();
            watch.callListener(() -> present.onListed(through));
        }
    }

    /** The listener hears of it with the first page, whose version it needs. */
    private void listAgain() {
        closeChanges();
        listing = new Listing();
        fetch(scan);
    }

    private void closeChanges() {
        Watch open = changes;
        changes = null;
        if (open != null) {
            open.close();
        }
    }

    @Override
    public boolean isFollowing() {
        Watch open = changes;
        return open != null && open.isFollowing();
    }

    @Override
    public boolean isPaused() {
        Watch open = changes;
        return open == null ? !isFailing : open.isPaused();
    }

    @Override
    public void stop() {
        stopped = true;
        closeChanges();
    }
}
