package io.twinlog.client;

import io.twinlog.client.internal.Decoding;
import io.twinlog.client.internal.Subscription;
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
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a watch of several memory tables from a subscription to each. It holds a change until every table has got that far, so
 * each transaction comes whole and in order. It works on the event thread.
 */
final class MergedFeed implements Watch.Source {
    /** A table that is ahead of the others by more than its part of this is paused. */
    private static final long MOST_HELD_BYTES = 8 << 20;

    private record Held(Version version, Reply.Change change, int tableId, Schema names, long bytes) {}

    private record Charge(Version through, Runnable release) {}

    private final Calls calls;
    private final Mailbox mailbox;
    private final Watch watch;
    private final List<Part> parts = new ArrayList<>();

    /** The listener needs nothing up to here. */
    private Version told = Version.ZERO;

    private boolean started;
    private boolean ended;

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
                end(TwinlogException.of(part.end));
                return;
            }
        }
        parts.forEach(Part::releaseTold);
        parts.forEach(Part::resumeIfDrained);
    }

    private void tellThrough(Version through) {
        List<Held> due = new ArrayList<>();
        for (Part part : parts) {
            part.takeThrough(told, new ArrayList<>());
            part.takeThrough(through, due);
        }
        due.sort(Comparator.comparing(Held::version));
        told = through;
        mailbox.execute(() -> watch.tell(decode(due, through)));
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
            Calls.report(full);
            return new WatchEvent.Gap(through);
        }
    }

    private void tell(WatchEvent event) {
        if (!ended) {
            mailbox.execute(() -> watch.tell(event));
        }
    }

    private void end(TwinlogException cause) {
        if (started) {
            tell(new WatchEvent.Ended(cause));
        } else {
            watch.refuse(cause);
        }
        ended = true;
        calls.driver().execute(this::stop);
    }

    @Override
    public boolean isFollowing() {
        return parts.stream().allMatch(part -> part.subscription.isFed(calls.timing()));
    }

    @Override
    public boolean isPaused() {
        return parts.stream().anyMatch(part -> part.isAhead || part.subscription.awaitsRoom());
    }

    @Override
    public void stop() {
        ended = true;
        for (Part part : parts) {
            calls.core().watches().cancel(part.subscription);
            part.held.clear();
            part.releaseTold();
            part.isAhead = false;
        }
    }

    private final class Part implements Subscription.Listener {
        final Subscription subscription;
        final Deque<Held> held = new ArrayDeque<>();
        final Deque<Charge> charges = new ArrayDeque<>();

        /** Losses that came before every table had started. */
        final List<Runnable> early = new ArrayList<>();

        long heldBytes;
        volatile boolean isAhead;
        Version through = Version.ZERO;

        @Nullable
        Version start;

        Reply.@Nullable Failed end;

        Part(String table, @Nullable Version after) {
            subscription = new Subscription(table, List.of(), after, calls.terms(), true, this);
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

        @Override
        public void onChanges(Reply.Changes batch, Schema names, Decoding shared, Runnable finished) {
            List<Held> more = new ArrayList<>();
            for (Reply.Change change : batch.changes()) {
                Version version = new Version(batch.through().epoch(), change.position(), change.diskIndex());
                more.add(new Held(version, change, batch.tableId(), names, Reply.Changes.heapBytes(List.of(change))));
            }
            held.addAll(more);
            long bytes = more.stream().mapToLong(Held::bytes).sum();
            heldBytes += bytes;
            through = batch.through();
            advance();
            if (!held.isEmpty() && !ended && (heldBytes > MOST_HELD_BYTES / parts.size() || !charge(bytes))) {
                isAhead = true;
                calls.core().watches().cancel(subscription);
            }
            // A slow listener thus pauses the subscriptions.
            mailbox.execute(finished);
        }

        /** For the last batch. Returns false if there is no room. */
        private boolean charge(long bytes) {
            Optional<Runnable> release = calls.core().pages().holdIfPlenty(bytes);
            release.ifPresent(room -> charges.add(new Charge(through, room)));
            return release.isPresent();
        }

        /** The room is free once the listener has had what it was told. */
        void releaseTold() {
            while (!charges.isEmpty() && (ended || charges.getFirst().through.compareTo(told) <= 0)) {
                mailbox.execute(charges.removeFirst().release);
            }
        }

        void takeThrough(Version version, List<Held> taken) {
            while (!held.isEmpty() && held.getFirst().version.compareTo(version) <= 0) {
                heldBytes -= held.getFirst().bytes;
                taken.add(held.removeFirst());
            }
        }

        void resumeIfDrained() {
            if (isAhead && held.isEmpty()) {
                isAhead = false;
                calls.core().watch(subscription);
            }
        }

        @Override
        public void onReset(Version epochStart) {
            if (epochStart.compareTo(through) < 0) {
                tell(new WatchEvent.Reset(epochStart));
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
            if (!started) {
                early.add(() -> announce(version, loss));
                through = version;
                return;
            }
            // A gap that moves nothing comes before a drop whose last changes are unknown.
            boolean precedesEnd = loss instanceof WatchEvent.Gap && version.equals(through);
            through = version;
            if (precedesEnd && version.compareTo(told) <= 0) {
                tell(new WatchEvent.Gap(told));
            }
            announce(version, loss);
            advance();
        }

        private void announce(Version version, WatchEvent loss) {
            if (version.compareTo(told) > 0) {
                told = version;
                tell(loss);
            }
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
