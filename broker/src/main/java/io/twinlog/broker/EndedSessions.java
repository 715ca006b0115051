package io.twinlog.broker;

import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a broker discard each stored session as soon as a clean start has ended it, and retire it as soon as its device has moved. Brokers
 * that pass messages to each other would otherwise take the ended session for the new one, and queue copies for the outdated one.
 */
public final class EndedSessions {
    /** The sessions that one broker has stored. */
    public interface Shelf {
        Set<String> clientIds();

        /** From then on it may fail to say what it has. */
        default boolean isStopping() {
            return false;
        }

        /** Whether the ID's row must go on naming this broker. */
        default boolean needsRecordOf(String clientId) {
            return clientIds().contains(clientId);
        }

        @Nullable
        String stampOf(String clientId);

        /** Keeps connections from the ID's session for a while. If one has it, this returns false, and calls back after its end. */
        boolean reserve(String clientId, CompletableFuture<?> until, Runnable onceFree);

        CompletableFuture<?> discard(String clientId);

        /**
         * The first word of a move, which may be long before its {@link #retire}. It must not block.
         *
         * @param at that of the move, or {@link Version#ZERO} if it is unknown
         */
        default void onMoved(String clientId, Version at) {}

        /** The ID has no session here that is outdated, whatever was said before. It must not block. */
        default void onCurrent(String clientId) {}

        /** Stops queueing for an {@linkplain Fate#OUTDATED outdated} session, and keeps what it has queued. It may be called again. */
        default CompletableFuture<?> retire(String clientId) {
            return CompletableFuture.completedFuture(true);
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(EndedSessions.class);
    private static final int READS_AT_ONCE = 64;
    private static final int DISCARDS_AT_ONCE = 8;
    private static final long POLL_MILLIS = 250;
    private static final long LONGEST_PAUSE_MILLIS = 4000;
    private static final long FIRST_LOOK_MILLIS = 10;
    private static final long LAST_LOOK_MILLIS = 640;
    private static final long JOIN_SECONDS = 5;
    private static final long CATCH_UP_SECONDS = 30;

    private final Broker broker;
    private final Shelf shelf;
    private final BlockingQueue<String> suspects = new LinkedBlockingQueue<>();
    private final AtomicBoolean hasMissedChanges = new AtomicBoolean();
    /** The stored sessions whose rows have yet to be read since changes were missed. */
    private final BlockingQueue<String> unread = new LinkedBlockingQueue<>();

    private @Nullable Twinlog watched;

    public EndedSessions(Broker broker, Shelf shelf) {
        this.broker = broker;
        this.shelf = shelf;
    }

    /** Discards those that ended while the broker was down. What it has no time for is left to {@link #follow}. */
    public void catchUp() throws InterruptedException {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(CATCH_UP_SECONDS);
        unread.addAll(shelf.clientIds());
        try {
            broker.eventualAttachment().get(JOIN_SECONDS, TimeUnit.SECONDS);
            while (!(unread.isEmpty() && suspects.isEmpty()) && System.nanoTime() - deadline < 0) {
                step(0);
            }
        } catch (ExecutionException | TimeoutException | RuntimeException failure) {
            warnOf(failure);
        }
    }

    /** Runs until the thread is interrupted. The broker must have loaded its sessions. */
    public void follow() throws InterruptedException {
        for (long pause = POLL_MILLIS; ; ) {
            try {
                broker.attachment().get();
                watch(broker.db());
                step(unread.isEmpty() ? POLL_MILLIS : 0);
                pause = POLL_MILLIS;
            } catch (ExecutionException | RuntimeException failure) {
                if (2 * pause == LONGEST_PAUSE_MILLIS) {
                    warnOf(failure);
                }
                Thread.sleep(ThreadLocalRandom.current().nextLong(pause / 2, pause));
                pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS);
            }
        }
    }

    private static void warnOf(Exception failure) {
        LOG.warn("Sessions that have ended or moved stay for now: {}", failure.toString());
    }

    private void watch(Twinlog db) {
        if (!db.equals(watched)) {
            var unused = new TableWatch(db, rows().table(), List.of(), this::onChange, () -> hasMissedChanges.set(true))
                    .start();
            watched = db;
        }
        if (hasMissedChanges.getAndSet(false)) {
            unread.clear();
            unread.addAll(shelf.clientIds());
        }
    }

    private void onChange(WatchEvent.Change change) {
        Row row = change.newRow();
        if (shelf.isStopping()) {
            return;
        } else if (row != null) {
            consider(row.getString("client"), rows().holdersIn(row), change.version());
        } else {
            Optional.ofNullable(change.oldRow()).ifPresent(gone -> shelf.onCurrent(gone.getString("client")));
        }
    }

    /** @param changedAt {@link Version#ZERO} if it is unknown */
    private void consider(String clientId, Holders holders, Version changedAt) {
        SessionRule rule = ruleFor(holders);
        SessionRule.Stored stored = storedFor(clientId);
        Fate fate = rule.fateAtRest(stored);
        if (fate == Fate.OUTDATED) {
            shelf.onMoved(clientId, holders.movedAt(broker.db().clusterId()));
        } else if (rule.fateOf(stored) == Fate.OUTDATED) {
            // A broker of 0.7.0 gives no time to a device's return.
            shelf.onMoved(clientId, changedAt);
        } else {
            shelf.onCurrent(clientId);
        }
        if (holders.isStaleOn(broker.name()) || fate != Fate.CURRENT) {
            suspects.add(clientId);
        }
    }

    private SessionRule ruleFor(Holders holders) {
        return new SessionRule(holders, List.of(broker.name()), History.of(broker.db()));
    }

    private SessionRule.Stored storedFor(String clientId) {
        return SessionRule.Stored.of(shelf.stampOf(clientId), false);
    }

    private void step(long idleMillis) throws InterruptedException {
        Set<String> reading = new HashSet<>();
        Set<String> judging = new HashSet<>();
        String first = suspects.poll(idleMillis, TimeUnit.MILLISECONDS);
        if (first != null) {
            judging.add(first);
            suspects.drainTo(judging, DISCARDS_AT_ONCE - 1);
        }
        unread.drainTo(reading, READS_AT_ONCE);
        try {
            rows().read(reading).join().forEach((clientId, row) -> consider(clientId, row, Version.ZERO));
            unmark(obeyFates(judging));
        } catch (RuntimeException failure) {
            unread.addAll(reading);
            suspects.addAll(judging);
            throw failure;
        }
    }

    /** News may be older than the session, so each is judged by a read that no connection can pass. Returns those that it judged. */
    private List<String> obeyFates(Set<String> clientIds) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        try {
            List<String> reserved = new ArrayList<>(clientIds);
            reserved.removeIf(clientId -> !shelf.reserve(clientId, done, () -> suspects.add(clientId)));
            CompletableFuture.allOf(rows().read(reserved).join().entrySet().stream()
                            .map(row -> obey(row.getKey(), row.getValue()))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
            return reserved;
        } finally {
            done.complete(true);
        }
    }

    private CompletableFuture<?> obey(String clientId, Holders holders) {
        return switch (ruleFor(holders).fateAtRest(storedFor(clientId))) {
            case CURRENT -> CompletableFuture.completedFuture(true);
            case OUTDATED -> {
                shelf.onMoved(clientId, holders.movedAt(broker.db().clusterId()));
                yield shelf.retire(clientId);
            }
            case ENDED -> shelf.discard(clientId);
        };
    }

    private void unmark(List<String> clientIds) throws InterruptedException {
        var unused = CallersThread.await(thread -> rows().change(
                        clientIds.stream().filter(Rows::fitsAKey).toList(),
                        (clientId, row) ->
                                shelf.needsRecordOf(clientId) ? row : row.afterDiscarding(List.of(broker.name())),
                        thread));
    }

    /** Completes once the brokers that a recorded claim has marked have discarded their sessions, or have had 1.3 s for it. */
    public CompletableFuture<Boolean> awaitDiscards(String clientId, SessionClaim claim) {
        return awaitDiscards(clientId, claim.newlyMarked(), FIRST_LOOK_MILLIS)
                .completeOnTimeout(false, 2 * LAST_LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private CompletableFuture<Boolean> awaitDiscards(String clientId, List<String> marked, long pause) {
        if (marked.isEmpty() || pause > LAST_LOOK_MILLIS) {
            return CompletableFuture.completedFuture(marked.isEmpty());
        }
        return new CompletableFuture<String>()
                .completeOnTimeout(clientId, pause, TimeUnit.MILLISECONDS)
                .thenCompose(rows()::read)
                .thenCompose(holders -> awaitDiscards(
                        clientId, marked.stream().filter(holders::isStaleOn).toList(), 2 * pause))
                .exceptionally(outage -> false);
    }

    private SessionRows rows() {
        return new SessionRows(broker.db(), broker.tables());
    }
}
