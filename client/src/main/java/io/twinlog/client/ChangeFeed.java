package io.twinlog.client;

import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.ChangePage;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Feeds a watch of several disk tables, by polling the change log. */
final class ChangeFeed implements Watch.Source {
    private static final long PERIOD = 100 * Timing.MS;
    private static final long LONGEST_SILENCE = 2000 * Timing.MS;

    private final ChangeReader reader;
    private final Calls calls;
    private final Calls opening;
    private final @Nullable Version after;
    private final Consumer<Version> onStarted;
    private final Consumer<Throwable> onRefused;
    private volatile long followingUntil;
    private volatile boolean awaitsListener;
    private Schema begunUnder = Schema.EMPTY;
    private Schema checkedUnder = Schema.EMPTY;
    private boolean stopped;
    private int failures;

    /** @param opening its terms apply to the start alone */
    ChangeFeed(
            ChangeReader reader,
            Calls opening,
            @Nullable Version after,
            Consumer<Version> onStarted,
            Consumer<Throwable> onRefused) {
        this.reader = reader;
        this.calls = reader.calls;
        this.opening = opening;
        this.after = after;
        this.onStarted = onStarted;
        this.onRefused = onRefused;
    }

    @Override
    public void start() {
        var unused = new Reads(opening, false)
                .versionAsync()
                .thenCompose(this::checkTables)
                .whenComplete((start, error) -> {
                    if (error == null) {
                        onStarted.accept(start);
                        poll();
                    } else {
                        onRefused.accept(TwinlogException.unwrap(error));
                    }
                });
    }

    /** Gives the version after which the watch begins. */
    private CompletableFuture<Version> checkTables(Version now) {
        if (after != null && after.compareTo(now) > 0) {
            throw TwinlogException.of(
                    ErrorCode.BAD_REQUEST, "version " + after + " is in the future; the latest is " + now);
        }
        reader.through = now;
        return reader.readPage(now).exceptionallyCompose(this::unlessDropped).thenApply(empty -> {
            begunUnder = calls.core().catalog().newest();
            Version start = after == null ? now : after;
            reader.notePublished(start, start.diskIndex());
            reader.noteNode(empty.seen());
            reader.through = start;
            followingUntil = calls.timing().now() + LONGEST_SILENCE;
            return reader.through;
        });
    }

    /** A memory table may have taken the name of one that the watch is meant for. The first poll then tells of the drop. */
    private CompletableFuture<ChangePage> unlessDropped(Throwable refusal) {
        if (after == null || !has(refusal, ErrorCode.BAD_REQUEST)) {
            return CompletableFuture.failedFuture(refusal);
        }
        reader.through = after;
        ChangePage unknown = ChangePage.gapThrough(after, HistoryPosition.UNKNOWN);
        return reader.readPage(after)
                .exceptionallyCompose(error -> has(error, ErrorCode.NO_SUCH_TABLE)
                        ? CompletableFuture.completedFuture(unknown)
                        : CompletableFuture.failedFuture(error));
    }

    private static boolean has(Throwable error, ErrorCode code) {
        return TwinlogException.unwrap(error) instanceof TwinlogException refusal && refusal.code() == code;
    }

    void poll() {
        long askedAt = calls.timing().now();
        if (!stopped) {
            // A version below the reader's is of another history, and its page is a gap.
            whenDone(new Reads(calls, false).versionAsync(), until -> {
                checkNoneIsReplaced();
                // A gap that ends where a new site starts says that nothing was missed, so no read may end there.
                boolean waits = Generations.isSwitch(reader.through, until);
                goOn(!waits && !reader.through.equals(until), until, askedAt);
            });
        }
    }

    /** Nodes know of the drops in their own history, but not of the tables that went with another. */
    private void checkNoneIsReplaced() {
        Schema now = calls.core().catalog().newest();
        if (now.equals(checkedUnder)) {
            return;
        }
        checkedUnder = now;
        for (String name : reader.tables) {
            if (HistoryId.differ(madeIn(begunUnder, name), madeIn(now, name))) {
                throw TwinlogException.of(ErrorCode.NO_SUCH_TABLE, "the table " + name + " was dropped");
            }
        }
    }

    private static long madeIn(Schema schema, String name) {
        return schema.find(name)
                .map(table -> schema.identities().of(table.id()).madeIn())
                .orElse(0L);
    }

    private void goOn(boolean hasMore, Version until, long askedAt) {
        if (!hasMore) {
            failures = 0;
            followingUntil = askedAt + LONGEST_SILENCE;
            calls.driver()
                    .scheduleBeyondClose(
                            Math.max(0, askedAt + PERIOD - calls.timing().now()), this::poll);
        } else if (!stopped) {
            whenDone(reader.readPage(until), page -> {
                if (page.endsBeforeTheLog()) {
                    throw TwinlogException.of(ErrorCode.UNAVAILABLE, "a reset has overtaken the read");
                }
                reader.deliver(
                        page,
                        () -> {
                            awaitsListener = false;
                            goOn(reader.through.compareTo(until) < 0, until, askedAt);
                        },
                        this::onFailure);
                awaitsListener = !reader.awaitsRoom();
            });
        }
    }

    private <T> void whenDone(CompletableFuture<T> answer, Consumer<T> then) {
        var unused = answer.thenAccept(then).exceptionally(error -> {
            onFailure(TwinlogException.unwrap(error));
            return null;
        });
    }

    private void onFailure(Throwable error) {
        if (!(error instanceof TwinlogException)) {
            calls.report(error);
        }
        if (error instanceof TwinlogException cause && !isPassing(cause)) {
            if (cause.code() == ErrorCode.NO_SUCH_TABLE) {
                reader.skipTo(reader.through);
            }
            stop();
            reader.tell(new WatchEvent.Ended(cause));
        } else {
            calls.driver().scheduleBeyondClose(calls.timing().backoff(failures++), this::poll);
        }
    }

    static boolean isPassing(Throwable error) {
        return TwinlogException.unwrap(error) instanceof TwinlogException refusal
                && refusal.code().retryable()
                && !(refusal instanceof TwinlogException.Closed);
    }

    @Override
    public boolean isFollowing() {
        return calls.timing().now() < followingUntil;
    }

    @Override
    public boolean isPaused() {
        return awaitsListener || reader.isPaused();
    }

    @Override
    public void stop() {
        stopped = true;
        followingUntil = 0;
    }
}
