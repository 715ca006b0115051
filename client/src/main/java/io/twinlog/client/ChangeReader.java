package io.twinlog.client;

import io.twinlog.client.internal.ColumnNames;
import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.ChangePage;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.ChangePageCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A watch's place in the change log. It turns pages of that log into events. Only the event thread may use it. */
final class ChangeReader {
    /** No commit has so low a disk index. It stands in the cursor of a version by which every commit is settled. */
    private static final long BEFORE_ANY_COMMIT = 1;

    final Calls calls;
    final List<String> tables;
    private final List<Value> prefix;
    /** See {@link Twinlog#replayAsync}. */
    private final boolean isReplay;

    private final Mailbox mailbox;
    private final Consumer<WatchEvent> listener;

    /** The listener has been sent all up to this version. */
    Version through = Version.ZERO;

    /**
     * The listener needs no commit up to this disk index, or zero if that is not known. If a reset moves such commits to the
     * end of their epoch, they come again, with their indexes in their versions.
     */
    private long lastDiskIndex;

    /** The listener may have had changes up to this version whose disk indexes are not known, as if it began at a plain version. */
    private Version heardThrough = Version.ZERO;

    /** The listener's rows may depend on the commits up to here, so it gets a gap if they have gone. */
    private HistoryPosition seen = HistoryPosition.UNKNOWN;

    /** It grows while reads run out of time, since a commit comes whole however slow the link is. */
    private long patienceNanos;

    private final PageCredit credit = new PageCredit();

    /** The size of the last page, if that found no room. */
    private volatile long declinedBytes;

    /** Until when it counts as waiting for a node that was too busy for the last call. */
    private volatile long awaitsTurnUntil;

    ChangeReader(
            Calls calls,
            List<String> tables,
            List<Value> prefix,
            boolean isReplay,
            Mailbox mailbox,
            Consumer<WatchEvent> listener) {
        this.calls = calls.inEpoch(0).onAnyNode().regardless();
        this.patienceNanos = calls.timeoutNanos();
        this.tables = tables;
        this.prefix = prefix;
        this.isReplay = isReplay;
        this.mailbox = mailbox;
        this.listener = listener;
    }

    /** The listener has had all up to this version as it was published. The disk index is zero if it is not known. */
    void notePublished(Version version, long diskIndex) {
        lastDiskIndex = diskIndex;
        heardThrough = diskIndex == 0 ? version : Version.ZERO;
        if (diskIndex > seen.diskIndex()) {
            seen = new HistoryPosition(seen.history(), diskIndex);
        }
    }

    /** The listener has had every change of the commits that a node had published. */
    void noteCurrent(HistoryPosition published) {
        if (published.history().epoch() == through.epoch() && published.diskIndex() > lastDiskIndex) {
            notePublished(through, published.diskIndex());
        }
    }

    /** A node of another history with the same epoch does not count. */
    void noteNode(HistoryPosition published) {
        boolean isFurther = published.history().equals(seen.history()) && published.diskIndex() > seen.diskIndex();
        if (published.history().epoch() == through.epoch()
                && (isFurther || seen.history().epoch() != through.epoch())) {
            seen = published;
        }
    }

    /** The listener begins here, or has been told to forget what it knew before this version. */
    void restartAt(Version start) {
        through = start;
        seen = HistoryPosition.UNKNOWN;
        notePublished(start, start.diskIndex());
    }

    /** Any thread may ask. */
    boolean isPaused() {
        return calls.timing().now() < awaitsTurnUntil || awaitsRoom();
    }

    /** Whether it waits for listeners to finish with earlier changes. Any thread may ask. */
    boolean awaitsRoom() {
        return declinedBytes > 0;
    }

    /**
     * It is a gap if a reset has moved changes that the listener may or may not have had.
     */
    CompletableFuture<ChangePage> readPage(Version until) {
        if (awaitsRoom() && !calls.core().pages().mayAskAgain(declinedBytes)) {
            return CompletableFuture.failedFuture(noRoom());
        }
        declinedBytes = 0;
        long askedAt = calls.timing().now();
        return calls.withTimeout(Duration.ofNanos(patienceNanos))
                .call(new Command.ReadChanges(tables, prefix, through, until, seen)
                        .withCredit(credit.bytes())
                        .asReplay(isReplay))
                .whenComplete((result, error) -> allowForRead(calls.timing().now() - askedAt, error != null))
                .whenComplete((result, error) -> noteAnswer(error))
                .thenApply(result -> {
                    ChangePage page = ChangePageCodec.decode(result.encoded());
                    credit.onPage(
                            page.through().compareTo(until) < 0, calls.timing().now() - askedAt);
                    return !isReplay && mayRepeat(page) ? ChangePage.gapThrough(page.through(), page.seen()) : page;
                });
    }

    private void noteAnswer(@Nullable Throwable error) {
        boolean isBusy = error != null
                && TwinlogException.unwrap(error) instanceof TwinlogException refusal
                && refusal.code() == ErrorCode.OVERLOADED;
        awaitsTurnUntil = isBusy ? calls.timing().now() + 2 * calls.timeoutNanos() : 0;
    }

    @SuppressWarnings("ReferenceEquality") // Only the very definitions that the catalog holds cost nothing.
    private long weigh(ChangePage page) {
        Schema held = calls.core().catalog().newest();
        return page.heapBytes()
                + page.runs().stream()
                        .map(ChangePage.Run::table)
                        .filter(table -> held.withId(table.id()) != table)
                        .distinct()
                        .mapToLong(Table::heapBytes)
                        .sum();
    }

    private static TwinlogException noRoom() {
        return TwinlogException.of(ErrorCode.OVERLOADED, "listeners have yet to finish with earlier changes");
    }

    private boolean mayRepeat(ChangePage page) {
        if (page.isGap()
                || page.epoch() != heardThrough.epoch()
                || heardThrough.position() <= page.sureThrough()
                || heardThrough.isBound()) {
            return false;
        }
        return isMovedIn(heardThrough.epoch(), page.through())
                || page.runs().stream()
                        .flatMap(run -> run.changes().stream())
                        .anyMatch(change ->
                                isMovedIn(heardThrough.epoch(), new Version(page.epoch(), change.position())));
    }

    private static boolean isMovedIn(long epoch, Version version) {
        return version.epoch() == epoch && version.isBound();
    }

    /** Sends a page to the listener, and goes on, on the event thread, once that has dealt with it. One that finds no room is dropped. */
    void deliver(ChangePage page, Runnable then, Consumer<Throwable> onDropped) {
        long bytes = weigh(page);
        Runnable release = calls.core().pages().hold(bytes).orElse(null);
        if (release == null) {
            declinedBytes = bytes;
            credit.reset();
            onDropped.accept(noRoom());
            return;
        }
        try {
            take(page);
            mailbox.execute(() -> {
                release.run();
                calls.driver().execute(then);
            });
        } catch (RuntimeException | OutOfMemoryError error) {
            release.run();
            throw error;
        }
    }

    /** Its place moves only once the listener has been sent an event, so after a full heap it can read on from there. */
    void take(ChangePage page) {
        if (page.isGap()) {
            skipTo(page.through());
        } else {
            tellChanges(page);
        }
        seen = page.seen();
    }

    private void tellChanges(ChangePage page) {
        List<WatchEvent.Change> changes = changesOf(page);
        if (!changes.isEmpty()) {
            enter(page.epoch());
            advance(
                    changes,
                    page.through().epoch() == page.epoch()
                            ? page.through()
                            : changes.get(changes.size() - 1).version());
        }
        enter(page.through().epoch());
        if (through.compareTo(page.through()) < 0) {
            Version end = page.through();
            if (isMovedIn(end.epoch(), end)) {
                // A new watch must not resume before a moved commit that this one would drop.
                end = new Version(end.epoch(), Math.max(end.position(), Version.END_OF_EPOCH + lastDiskIndex));
            }
            advance(new ArrayList<>(), end);
        }
    }

    private void advance(List<WatchEvent.Change> changes, Version end) {
        tell(new WatchEvent.Changes(changes, settled(end)));
        through = end;
        if (!end.isBound()) {
            notePublished(end, Math.max(lastDiskIndex, BEFORE_ANY_COMMIT));
        }
    }

    private static Version settled(Version ofTheLog) {
        return ofTheLog.isBound() ? ofTheLog : ofTheLog.withCounterpart(BEFORE_ANY_COMMIT);
    }

    private List<WatchEvent.Change> changesOf(ChangePage page) {
        List<WatchEvent.Change> changes = new ArrayList<>();
        Map<Table, ColumnNames> known = new HashMap<>();
        for (ChangePage.Run run : page.runs()) {
            ColumnNames names = known.computeIfAbsent(run.table(), this::namesOf);
            for (Reply.Change change : run.changes()) {
                Version version = settled(new Version(page.epoch(), change.position()));
                if (!isMovedIn(through.epoch(), version) || version.diskIndex() > lastDiskIndex) {
                    changes.add(Watch.decode(change, version, run.table().id(), names));
                }
            }
        }
        return changes;
    }

    private ColumnNames namesOf(Table table) {
        Schema newest = calls.core().catalog().newest();
        return calls.core().catalog().namesOf(Schema.ofOnly(List.of(table)).with(newest.identities()));
    }

    /** Tells the listener that changes up to this version were missed. */
    void skipTo(Version version) {
        if (version.epoch() > through.epoch()) {
            // The gap comes first, or a reader that resumes after the reset would never hear of it.
            tell(new WatchEvent.Gap(new Version(version.epoch(), 0)));
            enter(version.epoch());
            if (version.equals(through)) {
                return;
            }
        }
        tell(new WatchEvent.Gap(version));
        through = version;
    }

    /** Tells the listener of a reset, unless it is in this epoch already. */
    void enter(long epoch) {
        if (epoch > through.epoch()) {
            Version start = new Version(epoch, 0);
            tell(new WatchEvent.Reset(start));
            through = start;
            lastDiskIndex = 0;
        }
    }

    void tell(WatchEvent event) {
        mailbox.execute(() -> listener.accept(event));
    }

    private void allowForRead(long lastNanos, boolean hasFailed) {
        if (hasFailed) {
            credit.reset();
        }
        patienceNanos = Math.min(Math.max(calls.timeoutNanos(), 2 * lastNanos), Limits.CALL_TIMEOUT_MS * Timing.MS);
    }
}
