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
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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

    /** Says what a broker has stored. */
    @FunctionalInterface
    public interface Witness {
        /**
         * The stamp of the ID's session, or empty text if that has none. Null if the broker has neither a session for the ID nor a
         * connection that has asked for it.
         *
         * @param isPlain whether the table knows neither of a stamp inside that session, nor of its end
         */
        @Nullable
        String stampOf(String clientId, boolean isPlain);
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
        list(clientIds, isComplete, clientId -> null);
    }

    /** The same, for a broker that keeps stamps. They say whose the sessions are. */
    public void list(List<String> clientIds, boolean isComplete, Function<String, @Nullable String> stampOf) {
        Witness present = witness(clientId -> true, stampOf);
        List<String> keys = clientIds.stream()
                .filter(clientId -> !clientId.equals(ANY_CLIENT) && Rows.fitsAKey(clientId))
                .toList();
        if (!isComplete || keys.size() > BATCH_ROWS) {
            correct(List.of(ANY_CLIENT), (clientId, isPlain) -> "");
        }
        inBatches(keys, batch -> correct(listIfNew(batch, present), present));
        if (isComplete) {
            correct(List.of(ANY_CLIENT), (clientId, isPlain) -> null);
        }
    }

    private static Witness witness(Predicate<String> isPresent, Function<String, @Nullable String> stampOf) {
        return (clientId, isPlain) ->
                isPresent.test(clientId) ? Objects.requireNonNullElse(stampOf.apply(clientId), "") : null;
    }

    /**
     * Reads the whole table, at up to 4,000 rows a second. Call it now and then, once the broker has loaded its sessions.
     *
     * @param lasting the IDs whose sessions the broker keeps beyond their connections
     * @param isPresent whether the broker now has a session for an ID, or a connection that has asked for the ID
     * @return the number of rows that needed no change
     */
    public long run(Set<String> lasting, Predicate<String> isPresent) throws InterruptedException {
        return run(lasting, isPresent, clientId -> null);
    }

    /** The same, for a broker that keeps stamps. They say whose the sessions are. */
    public long run(Set<String> lasting, Predicate<String> isPresent, Function<String, @Nullable String> stampOf)
            throws InterruptedException {
        Set<String> unlisted = new HashSet<>(lasting);
        // The scan may take minutes, and clean starts must not pass a broker that has just joined by.
        if (lasting.size() <= BATCH_ROWS) {
            list(List.copyOf(lasting), true, stampOf);
        } else if (!seemListed(lasting)
                || (listedIn != 0 && listedIn != broker.db().clusterId())) {
            list(List.of(), false);
        }
        long clusterId = broker.db().clusterId();
        long rows = forget(witness(isPresent, stampOf), unlisted::remove);
        list(List.copyOf(unlisted), true, stampOf);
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
        return check((clientId, isPlain) -> isPlain || isPresent.test(clientId) ? "" : null);
    }

    /** Like {@link #forgetEnded}, but it asks about every session that the table lists for this broker. */
    public long check(Witness witness) throws InterruptedException {
        return forget(witness, clientId -> {});
    }

    private synchronized long forget(Witness witness, Consumer<String> onListed) throws InterruptedException {
        if (lastRunFinished) {
            forgetting.clear();
        }
        lastRunFinished = false;
        long kept = 0;
        for (Scan scan = Scan.of(table).limit(PAGE_ROWS); scan != null; ) {
            Page page = broker.db().reads().scan(scan);
            List<String> wrong = new ArrayList<>();
            for (Row row : page.rows()) {
                String clientId = row.getString("client");
                Holders listed = holdersIn(row);
                if (!clientId.equals(ANY_CLIENT) && listed.has(broker.name())) {
                    onListed.accept(clientId);
                    String stamp = witness.stampOf(clientId, isPlain(listed));
                    if (stamp == null || !afterFinding(listed, stamp).equals(listed)) {
                        wrong.add(clientId);
                    }
                }
            }
            forgetting.addAll(wrong);
            correct(wrong, witness);
            kept += page.rows().size() - wrong.size();
            scan = page.more() ? page.next(scan) : null;
            Thread.sleep(page.more() ? PAUSE_MILLIS : 0);
        }
        lastRunFinished = true;
        return kept;
    }

    /** Lists those that have no row, in one call. Returns those whose rows must be corrected. */
    private List<String> listIfNew(List<String> clientIds, Witness present) {
        Steps steps = new Steps();
        Map<String, RowStep> rows = new HashMap<>();
        for (String clientId : clientIds) {
            RowStep row = steps.get(table, with("client", clientId));
            steps.when(
                    not(row.found()),
                    () -> steps.put(table, rowOf(clientId, corrected(clientId, Holders.NONE, present)))
                            .quiet());
            rows.put(clientId, row);
        }
        Result result = broker.db().run(steps);
        rows.entrySet()
                .removeIf(row -> result.row(row.getValue())
                        .map(this::holdersIn)
                        .map(listed -> corrected(row.getKey(), listed, present).equals(listed))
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

    private boolean isPlain(Holders listed) {
        return !listed.isStaleOn(broker.name()) && !listed.isStampedOn(broker.name());
    }

    private Holders afterFinding(Holders listed, String stamp) {
        return listed.afterFinding(broker.name(), stamp, broker.db().clusterId());
    }

    private Holders corrected(String clientId, Holders listed, Witness witness) {
        String stamp = witness.stampOf(clientId, isPlain(listed));
        if (stamp == null) {
            return listed.without(broker.name());
        }
        boolean isKnown = !stamp.isEmpty() && listed.has(broker.name());
        return afterFinding(isKnown ? listed : listed.with(broker.name()), stamp);
    }

    private void correct(List<String> clientIds, Witness witness) {
        inBatches(
                clientIds,
                batch -> broker.db().transact(transaction -> {
                    batch.forEach(clientId -> correct(transaction, clientId, witness));
                    return true;
                }));
    }

    private void correct(Transaction transaction, String clientId, Witness witness) {
        Holders listed = transaction
                .get(table, with("client", clientId))
                .map(this::holdersIn)
                .orElse(Holders.NONE);
        Holders next = corrected(clientId, listed, witness);
        if (next.equals(listed)) {
            return;
        } else if (next.isEmpty()) {
            transaction.delete(table, with("client", clientId));
        } else {
            transaction.upsert(table, rowOf(clientId, next));
        }
    }
}
