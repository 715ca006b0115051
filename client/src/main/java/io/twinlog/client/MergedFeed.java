package io.twinlog.client;

import io.twinlog.client.internal.Decoding;
import io.twinlog.client.internal.PageQuota;
import io.twinlog.client.internal.Subscription;
import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a watch of several memory tables from a subscription to each. It holds a change until every table has got that far, so
 * each transaction comes whole and in order. It works on the event thread.
 *
 * <p>Each batch is charged from its arrival until the listener has had it, and one that finds no room is left with the nodes. Watches
 * that each held a part of a transaction could fill the room and wait for each other. So a feed that cannot take a batch which
 * it needs gives up all that it holds, and asks again once there is room for all of it.
 */
final class MergedFeed implements Watch.Source {
    /** A table that is ahead of the others by more than its part of this is paused. */
    private static final long MOST_HELD_BYTES = 8 << 20;

    private static final long ROOM_POLL = 20 * Timing.MS;

    private record Held(Version version, Reply.Change change, int tableId, Schema names) {}

    /** The room of the batch that has the changes after one version, up to another. */
    private record Charge(Version after, Version through, long bytes, Runnable release) {}

    private final Calls calls;
    private final Mailbox mailbox;
    private final Watch watch;
    private final List<Part> parts = new ArrayList<>();

    /** Of the batches that have left their parts, and that the listener has yet to finish with. */
    private final AtomicLong unheardBytes = new AtomicLong();

    /** The version in the last event, if that has no changes, until the listener gets it. */
    private AtomicReference<@Nullable Version> progress = new AtomicReference<>();

    /** The listener needs nothing up to here. */
    private Version told = Version.ZERO;

    /** For the first batches of the parts that had to wait. It is kept until they have all come. */
    private PageQuota.@Nullable Reserve reserve;

    private boolean awaitsRoom;
    private boolean started;
    private volatile boolean ended;

    MergedFeed(Calls calls, List<String> tables, @Nullable Version after, Mailbox mailbox, Watch watch) {
        this.calls = calls;
        this.mailbox = mailbox;
        this.watch = watch;
        tables.forEach(table -> parts.add(new Part(table, after)));
    }

    @Override
    public void start() {
        parts.forEach(part -> calls.core().watch(part.subscription));
    }

    /** Passes on all that can be. */
    private void advance() {
        if (!started || ended) {
            return;
        }
        Part slowest = Collections.min(
                parts,
                Comparator.<Part, Version>comparing(part -> part.through).thenComparing(part -> part.end == null));
        if (slowest.through.compareTo(told) > 0) {
            tellThrough(slowest.through);
        }
        for (Part part : parts) {
            part.takeThrough(told, new ArrayList<>());
            if (part.end != null && part.through.compareTo(told) <= 0) {
                if (part.droppedAt != null && part.droppedAt.compareTo(told) > 0) {
                    watch.onDropped(part.droppedAt);
                }
                end(TwinlogException.of(part.end));
                return;
            }
        }
        parts.forEach(Part::releaseTold);
        parts.forEach(Part::resumeIfDrained);
        if (parts.stream().allMatch(part -> part.neededBytes == 0)) {
            giveBackReserve();
        }
    }

    private void tellThrough(Version through) {
        List<Held> due = new ArrayList<>();
        for (Part part : parts) {
            part.takeThrough(told, new ArrayList<>());
            part.takeThrough(through, due);
        }
        due.sort(Comparator.comparing(Held::version));
        told = through;
        if (!due.isEmpty()) {
            tell(() -> decode(due, through));
        } else if (progress.getAndUpdate(unheard -> unheard == null ? null : through) == null) {
            AtomicReference<@Nullable Version> latest = new AtomicReference<>(through);
            tell(() -> new WatchEvent.Changes(new ArrayList<>(), Objects.requireNonNull(latest.getAndSet(null))));
            progress = latest;
        }
    }

    private WatchEvent decode(List<Held> due, Version through) {
        try {
            List<WatchEvent.Change> changes = new ArrayList<>(due.size());
            for (Held held : due) {
                changes.add(Watch.decode(
                        held.change,
                        held.version,
                        held.tableId,
                        calls.core().catalog().namesOf(held.names)));
            }
            return new WatchEvent.Changes(changes, through);
        } catch (OutOfMemoryError full) {
            calls.report(full);
            return new WatchEvent.Gap(through);
        }
    }

    private void tell(Supplier<WatchEvent> event) {
        if (!ended) {
            progress = new AtomicReference<>();
            mailbox.execute(() -> watch.guard(() -> watch.tell(event.get())));
        }
    }

    private void end(TwinlogException cause) {
        if (started) {
            tell(() -> new WatchEvent.Ended(cause));
        } else {
            watch.refuse(cause);
        }
        ended = true;
        calls.driver().execute(this::stop);
    }

    private void giveUpHeldAndAwaitRoom() {
        giveBackReserve();
        parts.forEach(Part::giveUpHeld);
        if (!awaitsRoom) {
            awaitsRoom = true;
            mailbox.execute(() -> calls.driver().execute(this::resumeWithRoom));
        }
    }

    private void resumeWithRoom() {
        if (ended) {
            return;
        }
        long bytes = parts.stream().mapToLong(part -> part.neededBytes).sum();
        PageQuota pages = calls.core().pages();
        reserve = pages.mayAskAgain(bytes) ? pages.reserve(bytes).orElse(null) : null;
        if (reserve == null) {
            calls.driver().schedule(ROOM_POLL, this::resumeWithRoom);
        } else {
            awaitsRoom = false;
            parts.forEach(Part::resumeIfDrained);
        }
    }

    private void giveBackReserve() {
        if (reserve != null) {
            reserve.giveBackTheRest();
            reserve = null;
        }
    }

    @Override
    public boolean isFollowing() {
        return parts.stream().allMatch(part -> part.subscription.isFed(calls.timing()));
    }

    @Override
    public boolean isPaused() {
        return !ended && parts.stream().anyMatch(part -> part.subscription.awaitsRoom());
    }

    @Override
    public void stop() {
        ended = true;
        giveBackReserve();
        for (Part part : parts) {
            calls.core().watches().cancel(part.subscription);
            part.held.clear();
            part.releaseTold();
        }
    }

    private final class Part implements Subscription.Listener {
        final Subscription subscription;
        final Deque<Held> held = new ArrayDeque<>();
        final Deque<Charge> charges = new ArrayDeque<>();

        /** Losses that came before every table had started. */
        final List<Runnable> early = new ArrayList<>();

        long heldBytes;

        /** The weight of its next batch, if that found no room or was given up. */
        long neededBytes;

        Version through = Version.ZERO;

        /** The room of the batch that is about to come. */
        @Nullable
        Runnable paid;

        long paidBytes;

        @Nullable
        Version start;

        @Nullable
        Version droppedAt;

        Reply.@Nullable Failed end;

        Part(String table, @Nullable Version after) {
            subscription = new Subscription(table, List.of(), after, calls.terms(), true, this).paidFor(this::pay);
        }

        @Override
        public void onStarted(Version after) {
            start = after;
            through = after;
            told = Collections.max(List.of(told, after));
            if (!ended && parts.stream().allMatch(part -> part.start != null)) {
                started = true;
                watch.onStarted(told);
                for (Part part : parts) {
                    part.early.forEach(Runnable::run);
                    part.early.clear();
                }
                advance();
            }
        }

        private boolean pay(long bytes) {
            paid = ended || awaitsRoom ? null : roomFor(bytes).orElse(null);
            paidBytes = bytes;
            neededBytes = paid == null && charges.isEmpty() ? bytes : 0;
            if (neededBytes > 0 && !ended) {
                giveUpHeldAndAwaitRoom();
            }
            return paid != null;
        }

        private Optional<Runnable> roomFor(long bytes) {
            PageQuota pages = calls.core().pages();
            if (!charges.isEmpty()) {
                return heldBytes + bytes > MOST_HELD_BYTES / parts.size()
                        ? Optional.empty()
                        : pages.hold(heldBytes + unheardBytes.get(), bytes);
            }
            Optional<Runnable> reserved = reserve == null || neededBytes == 0 ? Optional.empty() : reserve.take(bytes);
            return reserved.or(() -> pages.hold(unheardBytes.get(), bytes));
        }

        @Override
        public void onChanges(Reply.Changes batch, Schema names, Decoding shared, Runnable finished) {
            finished.run();
            if (paid != null) {
                charges.add(new Charge(through, batch.through(), paidBytes, paid));
                heldBytes += paidBytes;
                paid = null;
            }
            held.addAll(batch.changes().stream()
                    .map(change -> new Held(
                            new Version(batch.through().epoch(), change.position(), change.diskIndex()),
                            change,
                            batch.tableId(),
                            names))
                    .toList());
            through = batch.through();
            advance();
        }

        /** The room is free once the listener has had what it was told. */
        void releaseTold() {
            while (!charges.isEmpty() && (ended || charges.getFirst().through.compareTo(told) <= 0)) {
                releaseFirst();
            }
        }

        private void releaseFirst() {
            Charge charge = charges.removeFirst();
            heldBytes -= charge.bytes;
            unheardBytes.addAndGet(charge.bytes);
            mailbox.execute(() -> {
                unheardBytes.addAndGet(-charge.bytes);
                charge.release.run();
            });
        }

        void giveUpHeld() {
            if (charges.isEmpty()) {
                return;
            }
            // A batch whose changes have all been told will not come again, so nothing may be reserved for it.
            takeThrough(told, new ArrayList<>());
            neededBytes = charges.stream()
                    .filter(charge -> !held.isEmpty() && charge.through.compareTo(held.getFirst().version) >= 0)
                    .mapToLong(Charge::bytes)
                    .findFirst()
                    .orElse(0);
            through = Collections.min(List.of(through, Collections.max(List.of(told, charges.getFirst().after))));
            held.clear();
            while (!charges.isEmpty()) {
                releaseFirst();
            }
            end = null;
            calls.core().watches().holdBack(subscription);
        }

        void takeThrough(Version version, List<Held> taken) {
            while (!held.isEmpty() && held.getFirst().version.compareTo(version) <= 0) {
                taken.add(held.removeFirst());
            }
        }

        void resumeIfDrained() {
            if (subscription.awaitsRoom() && charges.isEmpty() && !awaitsRoom) {
                calls.core().watches().resume(subscription, through);
            }
        }

        @Override
        public void onReset(Version epochStart) {
            if (epochStart.compareTo(through) < 0) {
                tell(() -> new WatchEvent.Reset(epochStart));
                end(TwinlogException.of(
                        ErrorCode.WRONG_EPOCH, "the cluster's disks went back, and it has used this epoch again"));
            } else {
                skipTo(epochStart, new WatchEvent.Reset(epochStart));
            }
        }

        @Override
        public void onGap(Version resumesAfter) {
            skipTo(resumesAfter, new WatchEvent.Gap(resumesAfter));
        }

        /** One table's loss is every table's, since a transaction comes whole or not at all. */
        private void skipTo(Version version, WatchEvent loss) {
            neededBytes = 0;
            if (!started) {
                early.add(() -> announce(version, loss));
                through = version;
                return;
            }
            // A gap that moves nothing comes before a drop whose last changes are unknown.
            boolean precedesEnd = loss instanceof WatchEvent.Gap && version.equals(through);
            through = version;
            if (precedesEnd && version.compareTo(told) <= 0) {
                WatchEvent gap = new WatchEvent.Gap(told);
                tell(() -> gap);
            }
            announce(version, loss);
            advance();
        }

        private void announce(Version version, WatchEvent loss) {
            if (version.compareTo(told) > 0) {
                told = version;
                tell(() -> loss);
            }
        }

        @Override
        public void onDropped(Version at) {
            droppedAt = at;
        }

        @Override
        public void onEnded(Reply.Failed why) {
            if (start == null || why.code() != ErrorCode.NO_SUCH_TABLE) {
                end(TwinlogException.of(why));
            } else {
                end = why;
                advance();
            }
        }
    }
}
