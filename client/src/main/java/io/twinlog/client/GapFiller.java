package io.twinlog.client;

import io.twinlog.client.internal.ClientCore;
import io.twinlog.client.internal.Decoding;
import io.twinlog.client.internal.Subscription;
import io.twinlog.protocol.ChangePage;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Version;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a subscription and its listener. Where the stream of a disk table has a gap or a reset, it reads the missing
 * changes from the change log, and holds back what follows until they are delivered.
 */
final class GapFiller implements Subscription.Listener {
    /** The final errors that say nothing of what the change log has. */
    private static final List<ErrorCode> OF_THE_CALLER =
            List.of(ErrorCode.UNAUTHENTICATED, ErrorCode.FORBIDDEN, ErrorCode.INCOMPATIBLE);

    private final ChangeReader reader;
    private final Subscription.Listener next;
    private final Runnable cancel;
    /** Changes count as unread while they are here, so the subscription pauses if they are many. */
    private final Deque<Runnable> held = new ArrayDeque<>();

    private volatile @Nullable Version fillingUntil;
    /** The end of the held changes that have been dropped, while that goes on. The listener has yet to get past them. */
    private @Nullable Version droppedThrough;

    private int failures;
    private boolean ended;

    /** Whether it has ended before changes that the change log still has, so that nothing later may be passed on. */
    private boolean cutShort;

    /** Whether the change log has yet to show that no table of this name was dropped since the listener's place. */
    private boolean mayBeDropped;
    /** Whether the subscription's last event was a loss which the listener was spared. */
    private boolean spared;
    /** Whether the listener was last told of a loss. */
    private boolean skipped;

    /** @param cancel ends the subscription */
    GapFiller(ChangeReader reader, Subscription.Listener next, Runnable cancel) {
        this.reader = reader;
        this.next = next;
        this.cancel = cancel;
    }

    /** Any thread may ask. */
    boolean isFilling() {
        return fillingUntil != null;
    }

    boolean isPaused() {
        return isFilling() && reader.isPaused();
    }

    @Override
    public void onStarted(Version after) {
        reader.restartAt(after);
        next.onStarted(after);
    }

    @Override
    public void onAccepted(HistoryPosition published) {
        inTurn(() -> reader.noteNode(published));
    }

    @Override
    public void onCurrent(HistoryPosition published) {
        inTurn(() -> {
            if (droppedThrough == null && isInChangeLog()) {
                reader.noteCurrent(published);
            }
        });
    }

    @Override
    public boolean looksForDrop() {
        inTurn(() -> mayBeDropped = true);
        return isInChangeLog();
    }

    @Override
    public void onChanges(Reply.Changes batch, Schema names, Decoding shared, Runnable finished) {
        if (!isFilling()) {
            pass(batch, names, shared, finished);
            return;
        } else if (reader.awaitsRoom() && held.isEmpty()) {
            fillingUntil = batch.through();
            finished.run();
            return;
        }
        held.add(() -> {
            try {
                pass(batch, names, shared, finished);
            } catch (RuntimeException | OutOfMemoryError error) {
                // The subscription has moved on, and will not bring the batch again.
                reader.calls.report(error);
                finished.run();
                fill(batch.through());
            }
        });
    }

    private void pass(Reply.Changes batch, Schema names, Decoding shared, Runnable finished) {
        if (droppedThrough != null) {
            droppedThrough = batch.through();
        }
        if (cutShort || droppedThrough != null || isPassed(batch.through())) {
            finished.run();
            return;
        }
        List<Reply.Change> changes = batch.changes();
        Reply.Change last = changes.isEmpty() ? null : changes.get(changes.size() - 1);
        long diskIndex = Math.max(batch.through().diskIndex(), last == null ? 0 : last.diskIndex());
        // A node of release 0.8 gives no cursor, and the last change says nothing of later commits of other rows.
        Version told = last != null && last.position() == batch.through().position()
                ? batch.through().withCounterpart(diskIndex)
                : batch.through();
        next.onChanges(new Reply.Changes(batch.sequence(), batch.tableId(), changes, told), names, shared, finished);
        reader.through = batch.through();
        if (diskIndex != 0) {
            reader.notePublished(batch.through(), diskIndex);
        }
        spared = false;
        skipped = false;
    }

    /** If a reset comes while a gap is being filled, the change log gives the rest of the epoch too. */
    private boolean isPassed(Version version) {
        return version.compareTo(reader.through) < 0;
    }

    @Override
    public void onReset(Version start) {
        inTurn(() -> {
            droppedThrough = null;
            long epoch = reader.through.epoch();
            if (start.epoch() > Math.max(epoch, 1) && isInChangeLog()) {
                fill(start);
            } else if (mayBeDropped) {
                endAsDropped();
            } else {
                // The watch is from before the first epoch, or the disks went back and its epoch was used again.
                if (isInChangeLog() && epoch > 0) {
                    next.onGap(start);
                }
                reader.restartAt(start);
                next.onReset(start);
            }
        });
    }

    @Override
    public void onGap(Version resumesAfter) {
        inTurn(() -> {
            boolean restatesLoss = skipped && resumesAfter.equals(reader.through);
            if (isPassed(resumesAfter)) {
                spared = true;
            } else if (isInChangeLog() && !restatesLoss) {
                fill(resumesAfter);
            } else {
                skipTo(resumesAfter);
            }
        });
    }

    @Override
    public void onUnrecorded(Version resumesAfter) {
        inTurn(() -> {
            droppedThrough = null;
            skipped = true;
            reader.restartAt(resumesAfter);
            next.onGap(resumesAfter);
        });
    }

    @Override
    public void onDropped(Version at) {
        next.onDropped(at);
    }

    @Override
    public void onEnded(Reply.Failed why) {
        if (ended) {
            return;
        }
        ended = true;
        boolean isDropped = why.code() == ErrorCode.NO_SUCH_TABLE;
        cutShort = !isDropped || mayBeDropped;
        Version until = fillingUntil;
        if (until != null && isDropped) {
            skipTo(cutShort || isPassed(until) ? reader.through : until);
        }
        release();
        if (spared && isDropped) {
            // The subscription takes that loss to cover the table's last changes.
            skipTo(reader.through);
        }
        next.onEnded(why);
    }

    private void end(Reply.Failed why) {
        cancel.run();
        onEnded(why);
    }

    private void endAsDropped() {
        spared = true;
        end(new Reply.Failed(0, 0, ErrorCode.NO_SUCH_TABLE, "the table " + reader.tables.get(0) + " was dropped"));
    }

    private void inTurn(Runnable event) {
        if (isFilling()) {
            held.add(() -> inTurn(event));
        } else if (!cutShort) {
            event.run();
        }
    }

    boolean isInChangeLog() {
        return reader.calls
                .core()
                .catalog()
                .newest()
                .find(reader.tables.get(0))
                .filter(table -> table.definition().storage() == Storage.DISK)
                .isPresent();
    }

    private void fill(Version until) {
        droppedThrough = null;
        if (ended) {
            skipTo(until);
            return;
        }
        fillingUntil = until;
        failures = 0;
        readPage(until);
    }

    private void readPage(Version until) {
        step(until, () -> {
            var unused = reader.readPage(until)
                    .whenComplete((page, error) -> step(until, () -> onAnswer(until, page, error)));
        });
    }

    /** Takes a step of the filling. If it throws, as on a full heap, nobody else would take the next. */
    private void step(Version until, Runnable step) {
        try {
            if (!ended) {
                step.run();
            }
        } catch (RuntimeException | OutOfMemoryError error) {
            reader.calls.report(error);
            onFailure(until, error);
        }
    }

    private void onAnswer(Version until, ChangePage page, @Nullable Throwable error) {
        if (error != null) {
            onFailure(until, TwinlogException.unwrap(error));
            return;
        }
        mayBeDropped = false;
        if (page.endsBeforeTheLog()) {
            // One gap will reach to the new epoch.
            dropHeldAndReadLater(until);
        } else if (page.isGap()) {
            reader.take(page);
            onDelivered(until, true);
        } else {
            reader.deliver(
                    page, () -> step(until, () -> onDelivered(until, false)), noRoom -> onFailure(until, noRoom));
        }
    }

    /** The held changes may keep the subscription paused, or take the room that a page needs. The filling covers them too. */
    private void dropHeldAndReadLater(Version until) {
        droppedThrough = until;
        release();
        Version further = droppedThrough;
        droppedThrough = null;
        if (further != null) {
            readLater(further);
        }
    }

    private void readLater(Version until) {
        fillingUntil = until;
        reader.calls
                .driver()
                .schedule(
                        reader.calls.timing().backoff(failures++),
                        () -> readPage(Objects.requireNonNullElse(fillingUntil, until)));
    }

    private void onFailure(Version until, Throwable error) {
        if (error instanceof OutOfMemoryError || reader.awaitsRoom()) {
            dropHeldAndReadLater(until);
        } else if (ChangeFeed.isPassing(error)) {
            readLater(until);
        } else if (error instanceof TwinlogException.Closed) {
            end(ClientCore.CLOSURE);
        } else if (error instanceof TwinlogException refusal && OF_THE_CALLER.contains(refusal.code())) {
            end(new Reply.Failed(0, 0, refusal.code(), refusal.detail()));
        } else {
            giveUp(until);
        }
    }

    private void giveUp(Version until) {
        if (mayBeDropped) {
            endAsDropped();
        } else {
            skipTo(isPassed(until) ? reader.through : until);
            release();
        }
    }

    private void onDelivered(Version until, boolean wasGap) {
        failures = 0;
        if (reader.through.compareTo(until) < 0) {
            readPage(until);
        } else {
            spared = !wasGap;
            skipped = wasGap;
            release();
        }
    }

    private void skipTo(Version version) {
        skipped = true;
        spared = false;
        reader.skipTo(version);
    }

    private void release() {
        fillingUntil = null;
        while (!held.isEmpty() && !isFilling()) {
            held.remove().run();
        }
    }
}
