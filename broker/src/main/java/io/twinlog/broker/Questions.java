package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Columns;
import io.twinlog.client.Lease;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Registry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets one broker have another bring a client ID's row of {@link Sessions} up to date.
 *
 * <p>A question is a row in a memory table. The other broker deletes it once it has done its part, or empties it if it cannot. A broker
 * that would answer says so by a row under its lease, so nobody waits for a dead one. See journal/one-live-session.md.
 */
final class Questions {
    enum Answer {
        DONE,
        /** The broker is dead, does not know such questions, or cannot answer this one. */
        NONE,
        /** It was asked, and its lease ran out before it answered. It may yet wake up and do its part. */
        LAPSED,
        /** It was asked, and may be alive, but has not answered in time. */
        LATE
    }

    /** As the asker, it is in the row that says that a broker answers. As the broker, in those that say who has in this epoch. */
    private static final String NOBODY = "";

    /** As the asker, it is in the row that says that a broker has an adapter of an earlier version. */
    private static final String OLDER_ADAPTER = "older adapter";

    private static final long FIRST_LOOK_NANOS = Duration.ofMillis(1).toNanos();
    private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(100).toNanos();
    private static final CompletableFuture<Boolean> NO = CompletableFuture.completedFuture(false);

    private final Broker broker;
    private final String table;
    private final AtomicLong asked = new AtomicLong();
    private final AtomicInteger olderAdapters = new AtomicInteger();
    private volatile Runnable announce = () -> {};

    // Guarded by this object.
    private long epoch;
    private long epochSeenAt;

    Questions(Broker broker, String tables) {
        this.broker = broker;
        this.table = definition(tables).name();
    }

    static TableDefinition definition(String tables) {
        return memoryTable(tables + "_handovers")
                .key("broker", STRING)
                .key("asker", STRING)
                .column("client", STRING)
                .column("admittedAt", STRING)
                .build();
    }

    /** Whether each broker that has joined since the last reset still has its lease, by name. It blocks. */
    static Map<String, Boolean> brokers(Twinlog db, String tables) {
        Map<String, Boolean> isAlive = new TreeMap<>();
        db.reads().list(Scan.of(definition(tables).name())).forEach(row -> {
            if (row.getString("broker").equals(NOBODY)) {
                isAlive.putIfAbsent(row.getString("asker"), false);
            } else if (row.getString("asker").equals(NOBODY)) {
                isAlive.put(row.getString("broker"), true);
            }
        });
        return isAlive;
    }

    /** The live brokers that have said so. It blocks. */
    static Stream<String> withOlderAdapters(Twinlog db, String tables) {
        return db.reads()
                .list(Scan.of(definition(tables).name()))
                .filter(row -> row.getString("asker").equals(OLDER_ADAPTER)
                        && !row.getString("broker").equals(NOBODY))
                .map(row -> row.getString("broker"));
    }

    /** @return takes it back */
    Runnable noteOlderAdapter() {
        olderAdapters.incrementAndGet();
        announce.run();
        return () -> {
            olderAdapters.decrementAndGet();
            announce.run();
        };
    }

    /** Has the other broker's earlier connections of the ID leave their {@linkplain Handovers receipts}. */
    CompletableFuture<Answer> askForReceipts(Lease lease, String other, String clientId, Version admittedAt) {
        return new Question(lease, other, true).ask(clientId, admittedAt);
    }

    /** Has it list the ID's session, if it has one. */
    CompletableFuture<Answer> askForListing(Lease lease, String other, String clientId) {
        return new Question(lease, other, false).ask(clientId, null);
    }

    /** A reset or the end of the lease takes its row away too, and neither must pass for an answer. */
    private final class Question {
        private final Twinlog db = broker.db();
        private final long deadline;
        private final Lease lease;
        private final String other;
        private final boolean awaitsAReturn;
        private final Columns key;

        /** @param awaitsAReturn whether to wait for a broker that may have yet to come back from a reset */
        Question(Lease lease, String other, boolean awaitsAReturn) {
            this.lease = lease;
            this.other = other;
            this.awaitsAReturn = awaitsAReturn;
            // The lease of a broker that has just died must run out within the wait.
            this.deadline =
                    db.threads().now() + (awaitsAReturn ? 2 : 1) * broker.ttl().toNanos();
            this.key = keyOf(other, lease.id() + "/" + asked.incrementAndGet());
        }

        CompletableFuture<Answer> ask(String clientId, @Nullable Version admittedAt) {
            Steps steps = new Steps();
            RowStep answering = steps.get(table, keyOf(other, NOBODY));
            Runnable put = () -> steps.put(
                            table,
                            key.and("client", clientId)
                                    .and("admittedAt", Rows.valueOf(Objects.toString(admittedAt, null))))
                    .lease(lease)
                    .quiet();
            boolean asksAnyway = mayStillReturn();
            if (asksAnyway) {
                put.run();
            } else {
                steps.when(answering.found(), put);
            }
            return db.inEpoch(lease.epoch())
                    .runAsync(steps)
                    .thenCompose(found -> asksAnyway || found.row(answering).isPresent()
                            ? awaitAnswer(FIRST_LOOK_NANOS)
                            : CompletableFuture.completedFuture(Answer.NONE));
        }

        /** Live brokers have a lease's time to put their rows back. A new broker cannot tell how long ago the last reset was. */
        private boolean mayStillReturn() {
            return awaitsAReturn
                    && db.threads().now() - noteEpoch(db, lease) < broker.ttl().toNanos();
        }

        private CompletableFuture<Answer> awaitAnswer(long pause) {
            Steps look = new Steps();
            RowStep open = look.get(table, key);
            RowStep answering = look.get(table, keyOf(other, NOBODY));
            RowStep hasBeenBack = look.get(table, keyOf(NOBODY, other));
            return Rows.after(db, pause)
                    .thenCompose(later -> db.inEpoch(lease.epoch()).runAsync(look))
                    .thenCompose(found -> {
                        Row question = found.row(open).orElse(null);
                        if (question == null) {
                            return CompletableFuture.completedFuture(lease.isHeld() ? Answer.DONE : Answer.LATE);
                        }
                        boolean isDeclined = question.isNull("client");
                        boolean mayAnswer = found.row(answering).isPresent()
                                || (found.row(hasBeenBack).isEmpty() && mayStillReturn());
                        if (!isDeclined && mayAnswer && db.threads().now() - deadline < 0) {
                            return awaitAnswer(Math.min(2 * pause, LONGEST_PAUSE_NANOS));
                        }
                        close(db, key, true);
                        return CompletableFuture.completedFuture(
                                isDeclined ? Answer.NONE : mayAnswer ? Answer.LATE : Answer.LAPSED);
                    });
        }
    }

    private static Columns keyOf(String broker, String asker) {
        return with("broker", broker).and("asker", asker);
    }

    /** Gives the time at which this broker first saw the lease's epoch. */
    private synchronized long noteEpoch(Twinlog db, Lease lease) {
        if (epoch != lease.epoch()) {
            epoch = lease.epoch();
            epochSeenAt = db.threads().now();
        }
        return epochSeenAt;
    }

    /** Says that this broker answers, for as long as the registry has a lease. */
    CompletableFuture<?> announce(Twinlog db, Registry registry) {
        announce = () -> Rows.readUntilDone(
                db, () -> registry.ended().toCompletableFuture().isDone() ? NO : putOwnRows(db, registry), 0);
        registry.onNewLease(announce);
        return putOwnRows(db, registry).exceptionally(failure -> {
            announce.run();
            return false;
        });
    }

    private CompletableFuture<Boolean> putOwnRows(Twinlog db, Registry registry) {
        Steps steps = new Steps();
        Lease lease = registry.lease();
        noteEpoch(db, lease);
        steps.put(table, keyOf(broker.name(), NOBODY)).lease(lease);
        steps.put(table, keyOf(NOBODY, broker.name()));
        if (olderAdapters.get() > 0) {
            steps.put(table, keyOf(broker.name(), OLDER_ADAPTER)).lease(lease);
        } else {
            steps.delete(table, keyOf(broker.name(), OLDER_ADAPTER));
        }
        return db.runAsync(steps).thenApply(written -> true);
    }

    TableWatch watch(Twinlog db) {
        Scan questions = Scan.of(table).prefix(with("broker", broker.name()));
        return new TableWatch(
                db, table, List.of(Value.of(broker.name())), change -> answer(db, change.newRow()), () -> {
                    announce.run();
                    Rows.readUntilDone(db, () -> Rows.list(db, questions, row -> answer(db, row)), 0);
                });
    }

    private void answer(Twinlog db, @Nullable Row question) {
        if (question == null || question.isNull("client")) {
            return;
        }
        String clientId = question.getString("client");
        CompletableFuture<Boolean> isDone = question.isNull("admittedAt")
                ? broker.sessionAudit().listOnRequest(clientId)
                : broker.handovers()
                        .earlierThan(clientId, Version.parse(question.getString("admittedAt")))
                        .thenApply(hasWritten -> true);
        var unused = isDone.exceptionally(failure -> false).thenAccept(done -> close(db, question.key(), done));
    }

    private void close(Twinlog db, Columns question, boolean deletes) {
        Steps steps = new Steps();
        if (deletes) {
            steps.delete(table, question).quiet();
        } else {
            steps.when(
                    steps.get(table, question).found(), () -> steps.update(table, question.and("client", Value.NULL)));
        }
        Rows.readUntilDone(db, () -> db.runAsync(steps), 0);
    }
}
