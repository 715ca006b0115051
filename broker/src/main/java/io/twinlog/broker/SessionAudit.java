package io.twinlog.broker;

import static io.twinlog.broker.SessionRows.BATCH;
import static io.twinlog.broker.UnlistedSessions.ANY_CLIENT;
import static io.twinlog.client.Columns.with;

import io.twinlog.client.Page;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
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
    private static final Logger LOG = LoggerFactory.getLogger(SessionAudit.class);
    private static final int PAGE_ROWS = 1000;
    private static final long PAUSE_MILLIS = 250;

    private static final long SHORTEST_REST_MILLIS = 60_000;

    /** So each broker reads under 100 lasting rows a second on average, however many there are. */
    private static final long REST_MILLIS_PER_ROW = 10;

    /** One call of {@link #run} or {@link #check}, with what it returns. */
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
         * @param isPlain whether the table knows neither of that session's stamp, nor of its end
         */
        @Nullable
        String stampOf(String clientId, boolean isPlain);
    }

    /** Looks up one session, while the broker's list is awaited. */
    @FunctionalInterface
    public interface Finder {
        /** Gives the stamp of the ID's session, empty text if that has none, or nothing if there is no session. It must not block. */
        CompletableFuture<Optional<String>> stampOf(String clientId);
    }

    private final Broker broker;
    private final String tables;
    private final MovedSessions moves;
    private final AuditedRows audited;
    private final Set<String> forgetting = ConcurrentHashMap.newKeySet();
    private final AtomicInteger unfinishedScans = new AtomicInteger();
    private final AtomicReference<@Nullable Finder> finder = new AtomicReference<>();
    private volatile boolean lastScanFinished;
    /** That in which it last listed everything. */
    private volatile @Nullable History listedIn;

    SessionAudit(Broker broker, String tables) {
        this.broker = broker;
        this.tables = tables;
        this.moves = new MovedSessions(broker);
        this.audited = new AuditedRows(broker);
    }

    boolean isForgetting(String clientId) {
        return forgetting.contains(clientId);
    }

    /** Runs a pass whenever the broker has joined a cluster, after a forced switch of sites, and now and then, until the thread is interrupted. */
    public void repeat(Pass pass) {
        try {
            for (long rest = 0, afterFailure = PAUSE_MILLIS; ; ) {
                CompletableFuture<Attachment> attachment = broker.attachment();
                long forcedEpoch = broker.db().forcedEpoch();
                try {
                    attachment.get();
                    forcedEpoch = broker.db().forcedEpoch();
                    rest = Math.max(SHORTEST_REST_MILLIS, REST_MILLIS_PER_ROW * pass.run());
                    afterFailure = rest;
                } catch (ExecutionException | RuntimeException failure) {
                    rest = afterFailure;
                    if (rest < SHORTEST_REST_MILLIS) {
                        afterFailure = 2 * rest;
                    } else if (!Thread.currentThread().isInterrupted()) {
                        LOG.warn("The records of stored sessions stay as they are for now: {}", failure.toString());
                    }
                }
                if (isReplacedWithin(
                        attachment, forcedEpoch, ThreadLocalRandom.current().nextLong(rest, 2 * rest))) {
                    afterFailure = PAUSE_MILLIS;
                }
            }
        } catch (InterruptedException brokerHasStopped) {
            Thread.currentThread().interrupt();
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isReplacedWithin(CompletableFuture<Attachment> attachment, long forcedEpoch, long millis)
            throws InterruptedException {
        BooleanSupplier isReplaced = () ->
                attachment != broker.attachment() || forcedEpoch != broker.db().forcedEpoch();
        for (long left = millis; left > 0 && !isReplaced.getAsBoolean(); left -= PAUSE_MILLIS) {
            Thread.sleep(Math.min(left, PAUSE_MILLIS));
        }
        return isReplaced.getAsBoolean();
    }

    /**
     * Gives a stamp for each of these sessions, which have none. Store each if its session still has none, and then list them. A session
     * whose owner the table does not know gets a stamp that says so.
     */
    public Map<String, String> stampsFor(List<String> clientIds) {
        return broker.db().threads().await(() -> stampsForAsync(clientIds, List.of()));
    }

    /** @param sharing the other brokers that keep their sessions in the same store */
    public CompletableFuture<Map<String, String>> stampsForAsync(List<String> clientIds, Collection<String> sharing) {
        SessionRows rows = rows();
        return rows.db()
                .reads()
                .versionAsync()
                .thenCompose(version -> rows.read(clientIds).thenApply(found -> {
                    Moment now = new Moment(rows.db().clusterId(), version);
                    Map<String, String> stamps = new LinkedHashMap<>();
                    found.forEach((clientId, row) -> stamps.put(
                            clientId, ruleFor(row, sharing).stampAtJoin(now).toString()));
                    warnOfOwnerless(stamps.values());
                    return stamps;
                }));
    }

    private void warnOfOwnerless(Collection<String> stamps) {
        long count = stamps.stream()
                .flatMap(stamp -> SessionStamp.parse(stamp).stream())
                .filter(SessionStamp::isOwnerless)
                .count();
        if (count > 0) {
            LOG.warn(
                    "{} stored sessions have no known owner. Their client IDs are refused unless you have run: twinlog sessions assign",
                    count);
        }
    }

    /** Whether the first stamp's session is known to have begun before the second's. */
    public boolean beganBefore(String stamp, String other) {
        return SessionStamp.parse(stamp)
                .flatMap(first -> SessionStamp.parse(other)
                        .map(second -> first.began()
                                .isBefore(second.began(), broker.db().clusterId())))
                .orElse(false);
    }

    /** What has become of a session, by a fresh read. Keep this broker's connections from the ID until you have acted on it. */
    public CompletableFuture<Fate> fateOf(String clientId, String stamp, Collection<String> sharing) {
        return rows().read(clientId)
                .thenApply(row -> ruleFor(row, sharing).fateAtRest(SessionRule.Stored.of(stamp, false)));
    }

    /**
     * Tells of each listed session whose device may have moved to another store, at once or in the next pass. Ask for its {@linkplain
     * #fateOf fate} then.
     *
     * @param onMoved must not block
     * @return ends the news
     */
    public Runnable followMoves(Collection<String> sharing, Consumer<String> onMoved) {
        return moves.follow(sharing, onMoved);
    }

    /**
     * Lets other brokers ask about single client IDs, which they would otherwise refuse until this one has listed all its sessions.
     *
     * @return ends that
     */
    public Runnable findWith(Finder inStore) {
        finder.set(inStore);
        return () -> finder.compareAndSet(inStore, null);
    }

    /** Gives whether the table now has this broker's session for the ID, if there is one. */
    CompletableFuture<Boolean> listOnRequest(String clientId) {
        Finder inStore = finder.get();
        SessionRows rows = rows();
        return inStore == null
                ? CompletableFuture.completedFuture(false)
                : inStore.stampOf(clientId)
                        .thenCompose(stamp -> when(
                                stamp.isPresent(),
                                () -> audited.correct(
                                        rows, List.of(clientId), (id, isPlain) -> stamp.get(), Runnable::run)))
                        .thenApply(listed -> true);
    }

    /**
     * Records sessions that the broker may have stored without an admission.
     *
     * @param isComplete whether all its sessions are now listed. Until then, a clean start of any ID leaves it a mark on disk
     */
    public void list(List<String> clientIds, boolean isComplete) {
        list(clientIds, isComplete, clientId -> null);
    }

    /** Records sessions that the broker has got from another. Unlike a list, it says nothing of its other sessions. It blocks. */
    public void add(List<String> clientIds, Function<String, @Nullable String> stampOf) throws InterruptedException {
        List<String> keys = keysAmong(clientIds);
        var unused = CallersThread.await(
                thread -> audited.correct(rows(), keys, witness(clientId -> true, stampOf), thread));
    }

    private static List<String> keysAmong(List<String> clientIds) {
        return clientIds.stream()
                .filter(clientId -> !clientId.equals(ANY_CLIENT) && Rows.fitsAKey(clientId))
                .toList();
    }

    /** Like {@link #list(List, boolean)}, for a broker that keeps stamps. They say whose the sessions are. */
    public void list(List<String> clientIds, boolean isComplete, Function<String, @Nullable String> stampOf) {
        var unused = broker.db().threads().await(() -> listAsync(clientIds, isComplete, stampOf));
    }

    /** @param stampOf must not block */
    public CompletableFuture<Boolean> listAsync(
            List<String> clientIds, boolean isComplete, Function<String, @Nullable String> stampOf) {
        return listAsync(clientIds, isComplete, stampOf, List.of());
    }

    /** @param sharing the other brokers that keep their sessions in the same store */
    public CompletableFuture<Boolean> listAsync(
            List<String> clientIds,
            boolean isComplete,
            Function<String, @Nullable String> stampOf,
            Collection<String> sharing) {
        SessionRows rows = rows();
        return list(rows, clientIds, isComplete, stampOf, Runnable::run)
                .thenCompose(listed -> when(isComplete, () -> new SessionStores(rows.db(), tables).noteShared(sharing)))
                .thenApply(noted -> true);
    }

    private CompletableFuture<Boolean> list(
            SessionRows rows,
            List<String> clientIds,
            boolean isComplete,
            Function<String, @Nullable String> stampOf,
            Executor thread) {
        Witness present = witness(clientId -> true, stampOf);
        List<String> keys = keysAmong(clientIds);
        SessionStores stores = new SessionStores(rows.db(), tables);
        return when(!isComplete && keys.isEmpty(), () -> stores.noteUnlisted(broker.name()))
                .thenCompose(noted -> when(
                        !isComplete || keys.size() > BATCH,
                        () -> audited.correct(rows, List.of(ANY_CLIENT), (clientId, isPlain) -> "", thread)))
                .thenCompose(announced -> SessionRows.inBatches(
                        keys,
                        batch -> audited.listIfNew(rows, batch, present, thread)
                                .thenCompose(wrong -> audited.correct(rows, wrong, present, thread))))
                .thenCompose(listed -> when(
                        isComplete,
                        () -> audited.correct(rows, List.of(ANY_CLIENT), (clientId, isPlain) -> null, thread)
                                .thenCompose(withdrawn -> stores.noteListed(broker.name()))))
                .thenApply(done -> true);
    }

    private static CompletableFuture<?> when(boolean isDue, Supplier<CompletableFuture<?>> step) {
        return isDue ? step.get() : CompletableFuture.completedFuture(true);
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
        return CallersThread.await(thread -> runAsync(lasting, isPresent, stampOf, thread));
    }

    /** @param thread on which to ask the broker */
    public CompletableFuture<Long> runAsync(
            Set<String> lasting,
            Predicate<String> isPresent,
            Function<String, @Nullable String> stampOf,
            Executor thread) {
        SessionRows rows = rows();
        long forcedEpoch = rows.db().forcedEpoch();
        Set<String> unlisted = new TreeSet<>(lasting);
        // The scan may take minutes, and clean starts must not pass a broker that has just joined by.
        CompletableFuture<?> announced = lasting.size() <= BATCH
                ? list(rows, List.copyOf(unlisted), true, stampOf, thread)
                : seemListed(rows, unlisted)
                        .thenCompose(seem -> when(!seem, () -> list(rows, List.of(), false, stampOf, thread)));
        return announced
                .thenCompose(done -> forget(rows, witness(isPresent, stampOf), unlisted::remove, thread))
                .thenCompose(kept -> list(
                                rows,
                                List.copyOf(unlisted),
                                forcedEpoch == rows.db().forcedEpoch(),
                                stampOf,
                                thread)
                        .thenApply(listed -> {
                            listedIn = new History(rows.db().clusterId(), forcedEpoch);
                            return kept;
                        }));
    }

    /** A row from before a restore says nothing of the sessions that its backup lacks. */
    private CompletableFuture<Boolean> seemListed(SessionRows rows, Set<String> clientIds) {
        long cluster = rows.db().clusterId();
        Steps steps = new Steps();
        List<RowStep> sample = clientIds.stream()
                .filter(Rows::fitsAKey)
                .limit(BATCH)
                .map(clientId -> steps.get(rows.table(), with("client", clientId)))
                .toList();
        return rows.db()
                .runAsync(steps)
                .thenApply(found -> (listedIn == null || History.of(rows.db()).equals(listedIn))
                        && sample.stream()
                                        .flatMap(step -> found.row(step).stream())
                                        .filter(row -> rows.holdersIn(row).has(broker.name())
                                                && !Sessions.isRestored(row, cluster))
                                        .count()
                                >= BATCH / 2);
    }

    /** Like {@link #run}, for a broker that cannot list its sessions. It asks about every one that the table lists for it. */
    public long check(Witness witness) throws InterruptedException {
        return CallersThread.await(thread -> forget(rows(), witness, clientId -> {}, thread));
    }

    private CompletableFuture<Long> forget(
            SessionRows rows, Witness witness, Consumer<String> onListed, Executor thread) {
        moves.watch();
        if (unfinishedScans.getAndIncrement() == 0 && lastScanFinished) {
            forgetting.clear();
        }
        lastScanFinished = false;
        CompletableFuture<Long> kept = new CompletableFuture<>();
        new TableScan(rows, witness, onListed, thread, kept)
                .goOn(Scan.of(rows.table()).limit(PAGE_ROWS), 0);
        return kept.whenComplete((count, error) -> {
            lastScanFinished = error == null;
            unfinishedScans.decrementAndGet();
        });
    }

    /** One pass over the table, which corrects the rows that list this broker. */
    private final class TableScan {
        private final SessionRows rows;
        private final Witness witness;
        private final Consumer<String> onListed;
        private final Executor thread;
        private final CompletableFuture<Long> outcome;

        TableScan(
                SessionRows rows,
                Witness witness,
                Consumer<String> onListed,
                Executor thread,
                CompletableFuture<Long> outcome) {
            this.rows = rows;
            this.witness = witness;
            this.onListed = onListed;
            this.thread = thread;
            this.outcome = outcome;
        }

        void goOn(Scan scan, long keptBefore) {
            var unused = rows.db()
                    .reads()
                    .scanAsync(scan)
                    .thenComposeAsync(
                            page -> {
                                List<String> wrong = wrongIn(page);
                                forgetting.addAll(wrong);
                                long kept = keptBefore + page.rows().size() - wrong.size();
                                return audited.correct(rows, wrong, witness, thread)
                                        .thenCompose(done -> after(page, scan, kept));
                            },
                            thread)
                    .exceptionally(outcome::completeExceptionally);
        }

        private CompletableFuture<Boolean> after(Page page, Scan scan, long kept) {
            return !page.more()
                    ? CompletableFuture.completedFuture(outcome.complete(kept))
                    : Rows.after(rows.db(), TimeUnit.MILLISECONDS.toNanos(PAUSE_MILLIS))
                            .thenApply(later -> {
                                goOn(page.next(scan), kept);
                                return true;
                            });
        }

        private List<String> wrongIn(Page page) {
            List<String> wrong = new ArrayList<>();
            for (Row row : page.rows()) {
                String clientId = row.getString("client");
                Holders listed = rows.holdersIn(row);
                if (!clientId.equals(ANY_CLIENT) && listed.has(broker.name())) {
                    onListed.accept(clientId);
                    moves.tellIfMoved(clientId, listed);
                    String stamp = witness.stampOf(clientId, audited.isPlain(listed));
                    if (!"".equals(stamp) && !audited.corrected(listed, stamp).equals(listed)) {
                        wrong.add(clientId);
                    }
                }
            }
            return wrong;
        }
    }

    private SessionRule ruleFor(Holders row, Collection<String> sharing) {
        return new SessionRule(row, Sessions.storeOf(broker.name(), sharing), History.of(broker.db()));
    }

    private SessionRows rows() {
        return new SessionRows(broker.db(), tables);
    }
}
