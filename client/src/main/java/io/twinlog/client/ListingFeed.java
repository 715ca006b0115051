package io.twinlog.client;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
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

        boolean had(WatchEvent.Change change) {
            Map.Entry<byte[], Version> page =
                    pages.ceilingEntry(change.row().stored().key());
            return change.version().compareTo(page == null ? last : page.getValue()) <= 0;
        }
    }

    private final Calls opening;
    private final Calls calls;
    private final Table table;
    private final Scan scan;
    private final WatchedRows rows;
    private final Mailbox mailbox;
    private final PresentRows present;
    private final Watch watch;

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
        this.table = table;
        this.scan = scan;
        this.rows = rows;
        this.mailbox = mailbox;
        this.present = present;
        this.watch = watch;
    }

    @Override
    public void start() {
        mailbox.execute(() -> fetch(scan));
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
                    if (error == null) {
                        then.accept(result);
                    } else {
                        onFailure(TwinlogException.unwrap(error), again);
                    }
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
            calls.driver()
                    .execute(() -> calls.driver()
                            .scheduleBeyondClose(calls.timing().backoff(failures++), () -> mailbox.execute(again)));
        } else {
            watch.tell(new WatchEvent.Ended(
                    error instanceof TwinlogException cause
                            ? cause
                            : TwinlogException.of(ErrorCode.INTERNAL, error.toString())));
        }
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
            safely(() -> present.onRows(page.rows()));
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
        if (epoch == 0) {
            watch.onStarted(version);
        } else {
            if (version.epoch() != epoch) {
                safely(() -> watch.tell(new WatchEvent.Reset(new Version(version.epoch(), 0))));
            }
            safely(() -> watch.tell(new WatchEvent.Gap(version)));
        }
        epoch = version.epoch();
    }

    private void follow(Listing of, Version after) {
        whenDone(
                Watch.open(calls, table.name(), rows, after, mailbox, event -> onEvent(of, event)),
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
            safely(() -> watch.tell(new WatchEvent.Changes(news, batch.through())));
        }
        onThrough(batch.through());
    }

    private void onThrough(Version through) {
        if (through.compareTo(listing.last) >= 0) {
            listing.isListed = true;
            listing.pages.clear();
            safely(() -> present.onListed(through));
        }
    }

    /** The listener hears of it with the first page, whose version it needs. */
    private void listAgain() {
        closeChanges();
        listing = new Listing();
        fetch(scan);
    }

    /** A listener that throws must not stop the feed. */
    private void safely(Runnable call) {
        try {
            if (!stopped && !watch.isClosed()) {
                call.run();
            }
        } catch (RuntimeException | Error error) {
            Calls.report(error);
        }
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
