package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.any;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.not;
import static io.twinlog.client.Terms.sum;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Arguments;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Listener;
import io.twinlog.registry.Registration;
import io.twinlog.registry.Registry;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One broker's part in the queues that brokers share. Safe on any thread.
 *
 * <p>A definition is a text of the broker's own, in a disk table. A deleted queue keeps a row with none, for the brokers that were
 * away. An exclusive queue has one owning connection, just as a client ID has, so a second registry keeps the owners.
 */
public final class Queues implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Queues.class);
    private static final Duration DELETION_IS_KEPT = Duration.ofDays(30);
    private static final int CLOCK_READINGS = 5;
    private static final String DIFFERS = "the queue exists with another definition";
    public static final String IN_USE = "the queue is exclusive, and another connection owns it";

    /** In place of a user that was not recorded. */
    public static final String UNKNOWN_USER = "";

    /** When the row of the last deletion was to expire. A successor keeps it, since it tells the cluster's time of that deletion. */
    private static final String DELETION_DEADLINE = "deletionDeadline";

    private static final Expression NULL = value(Value.NULL);

    /** The broker's own queues. It is called on one thread, and may block. */
    @FunctionalInterface
    public interface Local {
        /** Make the broker's queue agree with what {@link #read} gives. It is called again if it throws. */
        void reconcile(String queue) throws Exception;
    }

    /**
     * A row that 0.6.0 stored has only the definition, so its user is {@link #UNKNOWN_USER}.
     *
     * @param definition null if the queue was deleted
     * @param user the one that declared it, or null for an operator
     * @param deletedFrom the address that a deleted queue had
     * @param deletions how often the name has been deleted, which tells a queue from a successor with the same definition
     * @param cluster the one whose count that is
     * @param lastDeletedAt by that cluster's time, if it was recorded
     */
    public record Entry(
            @Nullable String definition,
            @Nullable String user,
            @Nullable String deletedFrom,
            long deletions,
            long cluster,
            @Nullable Long lastDeletedAt) {}

    /** The connection that asks to own a queue. */
    public record Applicant(@Nullable String user, String address, Listener listener) {}

    private final Broker broker;
    private final String table;
    private final Local local;
    private final ScheduledThreadPoolExecutor thread =
            new ScheduledThreadPoolExecutor(1, Queues::newThread, new ThreadPoolExecutor.DiscardPolicy());
    private final Set<String> changed = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean hasMissedChanges = new AtomicBoolean();
    private volatile @Nullable Registry owners;
    private volatile @Nullable ClusterTime time;

    // These belong to the thread.
    private @Nullable Twinlog watched;
    private boolean keepsTime;
    private final Set<String> problems = new HashSet<>();

    public Queues(Broker broker, Local local) {
        this.broker = broker;
        this.table = tableOf(broker.tables());
        this.local = local;
    }

    private static Thread newThread(Runnable task) {
        Thread made = new Thread(task, "twinlog-queues");
        made.setDaemon(true);
        return made;
    }

    private static String tableOf(String tables) {
        return tables + "_queues";
    }

    static CompletableFuture<?> createTables(Twinlog db, String tables) {
        return db.tables()
                .createAsync(diskTable(tableOf(tables))
                        .key("name", STRING)
                        .column("definition", STRING)
                        .build())
                .thenCompose(created -> BrokerTables.addColumns(
                        db,
                        tableOf(tables),
                        TableChange.NONE
                                .add("user", STRING)
                                .add("deletedFrom", STRING)
                                .add("deletedAt", INT64)
                                .add("deletions", INT64)
                                .add(DELETION_DEADLINE, INT64)))
                .thenCompose(created -> ownersIn(db, tables, "").createTablesAsync());
    }

    private static Registry.Builder ownersIn(Twinlog db, String tables, String broker) {
        return Registry.of(db, broker)
                .name(tables + "_queue")
                .check((steps, claim) -> steps.when(
                        not(equal(claim.arg(0), NULL)),
                        () -> define(steps, tableOf(tables), claim.clientId(), claim.arg(0), claim.arg(1))))
                .column("user", STRING, claim -> claim.arg(1))
                .column("address", STRING, claim -> claim.arg(2));
    }

    private static void define(Steps steps, String table, Expression queue, Expression definition, Expression user) {
        requireNoneBut(definition, steps, put(steps, table, queue, definition, user));
    }

    /** Gives the definition that the row had. */
    private static Expression put(Steps steps, String table, Expression queue, Expression definition, Expression user) {
        RowStep put = steps.put(
                table, with("name", queue).and("definition", definition).and("user", user));
        return count(steps, table, queue, 0, put, put.column(DELETION_DEADLINE));
    }

    /** Carries the count of deletions over a put. Gives the definition that the row had. */
    private static Expression count(
            Steps steps, String table, Expression queue, long more, RowStep put, Expression deadline) {
        steps.update(
                        table,
                        with("name", queue)
                                .and("deletions", sum(put.quiet().column("deletions"), value(more)))
                                .and(DELETION_DEADLINE, deadline))
                .quiet();
        return put.column("definition");
    }

    private static void requireNoneBut(Expression expected, Steps steps, Expression former) {
        steps.when(not(any(equal(former, NULL), equal(former, expected))), () -> steps.abort(DIFFERS));
    }

    /** Call it once, when the broker can make queues. */
    public void start() {
        var unused = thread.scheduleWithFixedDelay(this::catchUp, 0, 1, TimeUnit.SECONDS);
    }

    /** Shares a definition. It fails with {@link Denied} if the queue has another. */
    public CompletableFuture<?> declare(String queue, String definition, @Nullable String user) {
        Steps steps = new Steps();
        define(steps, table, value(queue), value(definition), value(Rows.valueOf(user)));
        return broker.db().runAsync(steps).exceptionallyCompose(Queues::explain);
    }

    /** Shares a definition in place of the former. It fails with {@link Denied} if the queue has a third. */
    public CompletableFuture<?> redeclare(String queue, String former, String definition, @Nullable String user) {
        Steps steps = new Steps();
        requireNoneBut(
                value(former), steps, put(steps, table, value(queue), value(definition), value(Rows.valueOf(user))));
        return broker.db().runAsync(steps).exceptionallyCompose(Queues::explain);
    }

    /**
     * Gives an exclusive queue to a connection, until that releases it. It fails with {@link Denied} if another broker has it.
     * The caller knows that none of its own connections has, so an owner under its name is a past one, as of a backup's primary.
     *
     * @param definition one to {@link #declare} in the same transaction
     */
    public CompletableFuture<Registration> own(String queue, @Nullable String definition, Applicant applicant) {
        Registry open = owners;
        if (open == null) {
            return CompletableFuture.failedFuture(
                    TwinlogException.of(ErrorCode.UNAVAILABLE, "the broker has yet to reach Twinlog"));
        }
        Arguments arguments = new Arguments()
                .add(Rows.valueOf(definition))
                .add(Rows.valueOf(applicant.user))
                .add(applicant.address);
        // The admission alone would wait a second or two for the owner to leave.
        return open.ownerAsync(queue)
                .thenCompose(owner -> owner.isEmpty()
                        ? open.arrive().admitIfFreeAsync(queue, arguments, applicant.listener)
                        : !owner.get().broker().equals(broker.name())
                                ? CompletableFuture.failedFuture(new Denied(Denied.Reason.ID_IN_USE, IN_USE))
                                : open.arrive().admitAsync(queue, arguments, applicant.listener))
                .thenApply(Admission::registration)
                .exceptionallyCompose(Queues::explain);
    }

    private static <T> CompletableFuture<T> explain(Throwable error) {
        if (TwinlogException.unwrap(error) instanceof TwinlogException failure && failure.code() == ErrorCode.ABORTED) {
            return CompletableFuture.failedFuture(
                    failure.detail().equals(DIFFERS)
                            ? new Denied(Denied.Reason.BAD_ID, DIFFERS)
                            : new Denied(Denied.Reason.ID_IN_USE, IN_USE));
        }
        return CompletableFuture.failedFuture(error);
    }

    /** It fails with {@link Denied} if the queue has another definition. */
    public CompletableFuture<?> delete(String queue, @Nullable String definition, String address) {
        Steps steps = new Steps();
        RowStep put = steps.put(
                        table,
                        with("name", queue).and("deletedFrom", address).and("deletedAt", System.currentTimeMillis()))
                .ttl(DELETION_IS_KEPT);
        Expression deadline = steps.get(table, with("name", queue)).quiet().column(Table.TTL);
        Expression former = count(steps, table, value(queue), 1, put, deadline);
        requireNoneBut(value(Rows.valueOf(definition)), steps, former);
        return broker.db().runAsync(steps).exceptionallyCompose(Queues::explain);
    }

    /** Completes once the cluster commits to its disks. It changes nothing, since no queue has an empty name. */
    public CompletableFuture<?> probe() {
        Steps steps = new Steps();
        steps.put(table, with("name", "")).quiet();
        steps.delete(table, with("name", "")).quiet();
        return broker.db().runAsync(steps);
    }

    /** Empty if the queue is not shared. */
    public CompletableFuture<Optional<Entry>> read(String queue) {
        Twinlog db = broker.db();
        return db.reads()
                .getAsync(table, with("name", queue))
                .thenApply(found -> found.map(row -> new Entry(
                        Rows.text(row, "definition"),
                        Rows.has(row, "deletions") ? Rows.text(row, "user") : UNKNOWN_USER,
                        Rows.text(row, "deletedFrom"),
                        Rows.has(row, "deletions") ? row.getLong("deletions") : 0,
                        db.clusterId(),
                        Rows.has(row, DELETION_DEADLINE)
                                ? row.getLong(DELETION_DEADLINE) - DELETION_IS_KEPT.toMillis()
                                : null)));
    }

    /** Has the cluster's time read now, and every second from now on. Call it from {@link Local#reconcile}. */
    public void keepTime() {
        if (!keepsTime) {
            readTime();
            keepsTime = true;
        }
    }

    /** The latest reading. It is empty until {@link #keepTime} or {@link #firstTime} has made one. */
    public Optional<ClusterTime> time() {
        return Optional.ofNullable(time);
    }

    /** For one who cannot wait until a queue has been reconciled. */
    public CompletableFuture<Boolean> firstTime() {
        return broker.eventualAttachment()
                .thenApplyAsync(
                        attached -> {
                            readTime();
                            return true;
                        },
                        task -> newThread(task).start());
    }

    private void readTime() {
        Twinlog db = broker.db();
        Table known = db.tables()
                .lastKnownSchema()
                .find(table)
                .or(() -> db.tables().schema().find(table))
                .orElseThrow();
        if (!known.expires()) {
            // A cluster's time outlasts a reset only if one of its disk tables can have rows that expire.
            Steps steps = new Steps();
            steps.put(table, with("name", "")).ttl(DELETION_IS_KEPT).quiet();
            steps.delete(table, with("name", "")).quiet();
            db.run(steps);
        }
        long nanos = System.nanoTime();
        long millis = System.currentTimeMillis();
        time = new ClusterTime(db.clusterId(), db.tables().expiryTimeMillis(known), nanos, millis);
    }

    /**
     * Whether the queue was surely deleted after this time of the caller's clock. It blocks. Two clocks must say so, since the deleter's
     * may be wrong, and the cluster's stands still while all its machines are down.
     */
    public boolean wasDeletedAfter(String queue, long millis) {
        Twinlog db = broker.db();
        Row row = db.reads().getAsync(table, with("name", queue)).join().orElse(null);
        if (row == null
                || !Rows.has(row, "deletedAt")
                || row.getLong("deletedAt") <= millis
                || !row.table().expires()
                || row.isNull(Table.TTL)) {
            return false;
        }
        long deletedAt = row.getLong(Table.TTL) - DELETION_IS_KEPT.toMillis();
        // A slow answer makes the deletion seem earlier.
        return IntStream.range(0, CLOCK_READINGS).anyMatch(reading -> {
            long age = System.currentTimeMillis() - millis;
            return deletedAt > db.tables().expiryTimeMillis(row.table()) - age;
        });
    }

    private void catchUp() {
        if (!attempt("Queues cannot be shared", this::open)) {
            return;
        }
        for (String queue : List.copyOf(changed)) {
            reconcile(queue);
        }
        if (keepsTime) {
            attempt("The cluster's time cannot be read", this::readTime);
        }
    }

    private void reconcile(String queue) {
        if (changed.remove(queue)
                && !attempt(
                        "The shared queue " + Failure.quote(queue) + " differs on this broker",
                        () -> local.reconcile(queue))) {
            changed.add(queue);
        }
    }

    private void open() {
        Twinlog db = broker.db();
        if (!db.equals(watched)) {
            createTables(db, broker.tables()).join();
            new TableWatch(
                            db,
                            table,
                            List.of(),
                            change -> onChange(change.row().getString("name")),
                            () -> hasMissedChanges.set(true))
                    .start()
                    .join();
            watched = db;
        }
        if (owners == null) {
            Registry opened = ownersIn(db, broker.tables(), broker.name())
                    .ttl(broker.ttl())
                    .open();
            owners = opened;
            var unused = opened.ended().thenRun(() -> owners = null);
        }
        if (hasMissedChanges.getAndSet(false)) {
            Rows.list(db, Scan.of(table), row -> changed.add(row.getString("name")))
                    .whenComplete((listed, error) -> hasMissedChanges.compareAndSet(false, error != null))
                    .join();
        }
    }

    /** Has the queue reconciled soon. */
    public void onChange(String queue) {
        changed.add(queue);
        thread.execute(() -> reconcile(queue));
    }

    private interface Work {
        void run() throws Exception;
    }

    /** Logs only the first of several failures in a row. */
    private boolean attempt(String trouble, Work work) {
        try {
            work.run();
            problems.remove(trouble);
            return true;
        } catch (Exception failure) {
            String cause = String.valueOf(TwinlogException.unwrap(failure).getMessage());
            if (!thread.isShutdown() && problems.add(trouble)) {
                LOG.warn("{}: {}", trouble, cause);
            }
            return false;
        }
    }

    /** Frees the exclusive queues of this broker's connections. Close it before the broker. */
    @Override
    public void close() {
        thread.shutdown();
        Optional.ofNullable(owners).ifPresent(Registry::close);
    }
}
