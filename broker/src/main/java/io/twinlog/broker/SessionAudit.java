package io.twinlog.broker;

import static io.twinlog.broker.UnlistedSessions.ANY_CLIENT;
import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.not;

import io.twinlog.client.Columns;
import io.twinlog.client.Page;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Brings {@link Sessions} in line with what one broker has stored, since its sessions also expire, are lost with its files, or are
 * older than its use of Twinlog.
 *
 * <p>It owns no ID, so it commits only if the row is still as it read it. An owner that finds its broker listed writes nothing, and
 * so would not stop a removal that is on its way. That is why the owner of an ID that is {@linkplain #isForgetting being forgotten}
 * always writes.
 */
public final class SessionAudit {
    private static final int PAGE_ROWS = 1000;
    private static final int BATCH_ROWS = 64;
    private static final long PAUSE_MILLIS = 250;

    private static final long SHORTEST_REST_MILLIS = 60_000;

    /** So each broker reads under 100 lasting rows a second on average, however many there are. */
    private static final long REST_MILLIS_PER_ROW = 10;

    /** One call of {@link #run} or {@link #forgetEnded}, with what it returns. */
    @FunctionalInterface
    public interface Pass {
        long run() throws InterruptedException;
    }

    private final Broker broker;
    private final String table;
    private final Set<String> forgetting = ConcurrentHashMap.newKeySet();
    private boolean lastRunFinished;
    /** The ID of the cluster in which {@link #run} last finished, or zero. */
    private volatile long listedIn;

    SessionAudit(Broker broker, String tables) {
        this.broker = broker;
        this.table = Sessions.definition(tables).name();
    }

    boolean isForgetting(String clientId) {
        return forgetting.contains(clientId);
    }

    /** Runs a pass whenever the broker has joined a cluster, and now and then, until the thread is interrupted. */
    public void repeat(Pass pass) {
        try {
            for (long rest = 0, afterFailure = PAUSE_MILLIS; ; ) {
                CompletableFuture<Attachment> attachment = broker.attachment();
                try {
                    attachment.get();
                    rest = Math.max(SHORTEST_REST_MILLIS, REST_MILLIS_PER_ROW * pass.run());
                    afterFailure = rest;
                } catch (ExecutionException | RuntimeException failure) {
                    rest = afterFailure;
                    if (rest < SHORTEST_REST_MILLIS) {
                        afterFailure = 2 * rest;
                    } else if (!Thread.currentThread().isInterrupted()) {
                        LoggerFactory.getLogger(SessionAudit.class)
                                .warn(
                                        "The records of stored sessions stay as they are for now: {}",
                                        failure.toString());
                    }
                }
                if (isReplacedWithin(attachment, ThreadLocalRandom.current().nextLong(rest, 2 * rest))) {
                    afterFailure = PAUSE_MILLIS;
                }
            }
        } catch (InterruptedException brokerHasStopped) {
            Thread.currentThread().interrupt();
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isReplacedWithin(CompletableFuture<Attachment> attachment, long millis)
            throws InterruptedException {
        for (long left = millis; left > 0 && attachment == broker.attachment(); left -= PAUSE_MILLIS) {
            Thread.sleep(Math.min(left, PAUSE_MILLIS));
        }
        return attachment != broker.attachment();
    }

    /**
     * Records sessions that the broker may have stored without an admission.
     *
     * @param isComplete whether all its sessions are now listed. Until then, a clean start of any ID leaves it a mark on disk
     */
    public void list(List<String> clientIds, boolean isComplete) {
        List<String> keys = clientIds.stream()
                .filter(clientId -> !clientId.equals(ANY_CLIENT) && Rows.fitsAKey(clientId))
                .toList();
        if (!isComplete || keys.size() > BATCH_ROWS) {
            correct(List.of(ANY_CLIENT), clientId -> true);
        }
        inBatches(keys, batch -> correct(listIfNew(batch), clientId -> true));
        if (isComplete) {
            correct(List.of(ANY_CLIENT), clientId -> false);
        }
    }

    /**
     * Reads the whole table, at up to 4,000 rows a second. Call it now and then, once the broker has loaded its sessions.
     *
     * @param lasting the IDs whose sessions the broker keeps beyond their connections
     * @param isPresent whether the broker now has a session for an ID, or a connection that has asked for the ID
     * @return the number of rows that needed no change
     */
    public long run(Set<String> lasting, Predicate<String> isPresent) throws InterruptedException {
        Set<String> unlisted = new HashSet<>(lasting);
        // The scan may take minutes, and clean starts must not pass a broker that has just joined by.
        if (lasting.size() <= BATCH_ROWS) {
            list(List.copyOf(lasting), true);
        } else if (!seemListed(lasting)
                || (listedIn != 0 && listedIn != broker.db().clusterId())) {
            list(List.of(), false);
        }
        long clusterId = broker.db().clusterId();
        long rows = forget(
                (clientId, holders) -> {
                    if (holders.has(broker.name())) {
                        unlisted.remove(clientId);
                    }
                    return holders.has(broker.name());
                },
                isPresent);
        list(List.copyOf(unlisted), true);
        listedIn = clusterId;
        return rows;
    }

    private boolean seemListed(Set<String> clientIds) {
        Stream<String> sample = clientIds.stream().filter(Rows::fitsAKey).limit(BATCH_ROWS);
        return sample.filter(this::isListed).count() >= BATCH_ROWS / 2;
    }

    /** A row from before a restore says nothing of the sessions that its backup lacks. */
    private boolean isListed(String clientId) {
        return broker.db()
                .reads()
                .get(table, with("client", clientId))
                .filter(row ->
                        lists(row) && !Sessions.isRestored(row, broker.db().clusterId()))
                .isPresent();
    }

    /** Like {@link #run}, for a broker that cannot list its sessions. It asks only about those that are marked or stamped. */
    public long forgetEnded(Predicate<String> isPresent) throws InterruptedException {
        return forget(
                (clientId, holders) -> holders.isStaleOn(broker.name()) || holders.isStampedOn(broker.name()),
                isPresent);
    }

    private synchronized long forget(BiPredicate<String, Holders> isCandidate, Predicate<String> isPresent)
            throws InterruptedException {
        if (lastRunFinished) {
            forgetting.clear();
        }
        lastRunFinished = false;
        long kept = 0;
        for (Scan scan = Scan.of(table).limit(PAGE_ROWS); scan != null; ) {
            Page page = broker.db().reads().scan(scan);
            List<String> gone = new ArrayList<>();
            for (Row row : page.rows()) {
                String clientId = row.getString("client");
                if (!clientId.equals(ANY_CLIENT) && isCandidate.test(clientId, holdersIn(row))) {
                    gone.add(clientId);
                }
            }
            gone.removeIf(isPresent);
            forgetting.addAll(gone);
            correct(gone, isPresent);
            kept += page.rows().size() - gone.size();
            scan = page.more() ? page.next(scan) : null;
            Thread.sleep(page.more() ? PAUSE_MILLIS : 0);
        }
        lastRunFinished = true;
        return kept;
    }

    /** Lists those that have no row, in one call. Returns those whose rows must be corrected. */
    private List<String> listIfNew(List<String> clientIds) {
        Steps steps = new Steps();
        Map<String, RowStep> rows = new HashMap<>();
        for (String clientId : clientIds) {
            RowStep row = steps.get(table, with("client", clientId));
            steps.when(
                    not(row.found()),
                    () -> steps.put(table, rowOf(clientId, Holders.NONE.with(broker.name())))
                            .quiet());
            rows.put(clientId, row);
        }
        Result result = broker.db().run(steps);
        rows.values()
                .removeIf(row -> result.row(row)
                        .map(this::holdersIn)
                        .map(listed -> listed.with(broker.name()).equals(listed))
                        .orElse(true));
        return List.copyOf(rows.keySet());
    }

    private boolean lists(Row row) {
        return holdersIn(row).has(broker.name());
    }

    private Holders holdersIn(Row row) {
        return Sessions.holdersIn(row, broker.db().clusterId());
    }

    private Columns rowOf(String clientId, Holders holders) {
        return Sessions.rowOf(clientId, holders, broker.db().clusterId());
    }

    private static void inBatches(List<String> clientIds, Consumer<List<String>> action) {
        for (int first = 0; first < clientIds.size(); first += BATCH_ROWS) {
            action.accept(clientIds.subList(first, Math.min(first + BATCH_ROWS, clientIds.size())));
        }
    }

    private void correct(List<String> clientIds, Predicate<String> isPresent) {
        inBatches(
                clientIds,
                batch -> broker.db().transact(transaction -> {
                    batch.forEach(clientId -> correct(transaction, clientId, isPresent));
                    return true;
                }));
    }

    private void correct(Transaction transaction, String clientId, Predicate<String> isPresent) {
        Holders listed = transaction
                .get(table, with("client", clientId))
                .map(this::holdersIn)
                .orElse(Holders.NONE);
        Holders next = isPresent.test(clientId) ? listed.with(broker.name()) : listed.without(broker.name());
        if (next.equals(listed)) {
            return;
        } else if (next.isEmpty()) {
            transaction.delete(table, with("client", clientId));
        } else {
            transaction.upsert(table, rowOf(clientId, next));
        }
    }
}
