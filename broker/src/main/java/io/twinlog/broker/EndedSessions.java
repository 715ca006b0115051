package io.twinlog.broker;

import static io.twinlog.client.Columns.with;

import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
 * Has a broker discard each stored session as soon as a clean start has ended it. Brokers that pass messages to each other need
 * that, since they would take the ended session for the new one.
 */
public final class EndedSessions {
    /** The sessions that one broker has stored. */
    public interface Shelf {
        Set<String> clientIds();

        @Nullable
        String stampOf(String clientId);

        /** Keeps connections from the ID's session for a while. If one has it, this returns false, and calls back after its end. */
        boolean reserve(String clientId, CompletableFuture<?> until, Runnable onceFree);

        CompletableFuture<?> discard(String clientId);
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
    private final String table;
    private final BlockingQueue<String> suspects = new LinkedBlockingQueue<>();
    private final AtomicBoolean hasMissedChanges = new AtomicBoolean();
    /** The stored sessions whose rows have yet to be read since changes were missed. */
    private final BlockingQueue<String> unread = new LinkedBlockingQueue<>();

    private @Nullable Twinlog watched;

    public EndedSessions(Broker broker, Shelf shelf) {
        this.broker = broker;
        this.shelf = shelf;
        this.table = Sessions.definition(broker.tables()).name();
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
        LOG.warn("Sessions that a clean start has ended stay for now: {}", failure.toString());
    }

    private void watch(Twinlog db) {
        if (!db.equals(watched)) {
            var unused = new TableWatch(
                            db, table, List.of(), change -> onChange(change.newRow()), () -> hasMissedChanges.set(true))
                    .start();
            watched = db;
        }
        if (hasMissedChanges.getAndSet(false)) {
            unread.clear();
            unread.addAll(shelf.clientIds());
        }
    }

    private void onChange(@Nullable Row row) {
        if (row != null) {
            consider(row.getString("client"), holdersIn(row));
        }
    }

    private void consider(String clientId, Holders holders) {
        if (holders.isStaleOn(broker.name()) || ends(clientId, holders)) {
            suspects.add(clientId);
        }
    }

    private boolean ends(String clientId, Holders holders) {
        return holders.ends(
                SessionStamp.parse(shelf.stampOf(clientId)).orElse(null),
                List.of(broker.name()),
                broker.db().clusterId());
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
            read(reading).forEach(this::consider);
            unmark(discardIfEnded(judging));
        } catch (RuntimeException failure) {
            unread.addAll(reading);
            suspects.addAll(judging);
            throw failure;
        }
    }

    /** News may be older than the session, so each is judged by a read that no connection can pass. Returns those that it judged. */
    private List<String> discardIfEnded(Set<String> clientIds) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        try {
            List<String> reserved = new ArrayList<>(clientIds);
            reserved.removeIf(clientId -> !shelf.reserve(clientId, done, () -> suspects.add(clientId)));
            CompletableFuture.allOf(read(reserved).entrySet().stream()
                            .filter(row -> ends(row.getKey(), row.getValue()))
                            .map(row -> shelf.discard(row.getKey()))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
            return reserved;
        } finally {
            done.complete(true);
        }
    }

    private void unmark(List<String> clientIds) {
        if (clientIds.isEmpty()) {
            return;
        }
        Twinlog db = broker.db();
        db.transact(transaction -> {
            for (String clientId : clientIds) {
                Holders holders = transaction
                        .get(table, with("client", clientId))
                        .map(this::holdersIn)
                        .orElse(Holders.NONE);
                Holders next = holders.afterDiscarding(List.of(broker.name()));
                if (next.equals(holders) || shelf.clientIds().contains(clientId)) {
                    continue;
                }
                if (next.isEmpty()) {
                    transaction.delete(table, with("client", clientId));
                } else {
                    transaction.upsert(table, Sessions.rowOf(clientId, next, db.clusterId()));
                }
            }
            return true;
        });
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
                .thenCompose(this::read)
                .thenCompose(holders -> awaitDiscards(
                        clientId, marked.stream().filter(holders::isStaleOn).toList(), 2 * pause))
                .exceptionally(outage -> false);
    }

    private Map<String, Holders> read(Collection<String> clientIds) {
        Map<String, CompletableFuture<Holders>> reads = new HashMap<>();
        clientIds.stream().filter(Rows::fitsAKey).forEach(clientId -> reads.put(clientId, read(clientId)));
        Map<String, Holders> rows = new HashMap<>();
        reads.forEach((clientId, row) -> rows.put(clientId, row.join()));
        return rows;
    }

    private CompletableFuture<Holders> read(String clientId) {
        return broker.db()
                .reads()
                .getAsync(table, with("client", clientId))
                .thenApply(row -> row.map(this::holdersIn).orElse(Holders.NONE));
    }

    private Holders holdersIn(Row row) {
        return Sessions.holdersIn(row, broker.db().clusterId());
    }
}
