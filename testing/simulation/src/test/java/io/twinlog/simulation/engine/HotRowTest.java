package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.world.Time.MICROSECOND;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.node.sessions.Worker;
import io.twinlog.simulation.world.Network;
import io.twinlog.simulation.world.Uplink.Condition;
import io.twinlog.simulation.world.World;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Forty brokers take one client ID from each other, as functions that also read a user whose row keeps changing. */
class HotRowTest extends EngineScenario {
    private static final String TOPICS = "topics";
    private static final String HOT = "hot";
    private static final int USERS = 50;

    private World world;
    private long lastConnection = 1000;
    private long owner;
    private int open;
    private int mostOpen;

    @Test
    void oneRowKeepsUpWhenItsHoldersAreBusyForMostOfTheTime() {
        world = cluster.world();
        cluster.setDisks(2 * MILLISECOND, 1 << 20);
        create(memoryTable(TOPICS).key("connection", INT64).key("topic", INT64));
        load(USERS, (steps, user) -> steps.put(DISK, row(numbered(user), 0)));
        run(steps -> steps.put(MEMORY, row(HOT, 1000)));
        List<Twinlog> brokers = many(40, _ -> cluster.connect());
        many(30, _ -> await(allOf(many(brokers.size(), number -> admit(brokers.get(number), numbered(number))))));
        // A holder needs a round of the log and a trip to its client, which take about 1.6 ms together.
        cluster.network().setWeather(new Network.Weather(800 * MICROSECOND, 0, 0, 0));

        arrive(75, brokers, broker -> increment(broker, anyUser(), DISK));
        arrive(210, brokers, this::release);
        arrive(385, brokers, broker -> {
            mostOpen = Math.max(mostOpen, ++open);
            return admit(broker, HOT).thenAccept(connection -> {
                owner = connection;
                open--;
            });
        });
        cluster.runFor(3 * SECOND);

        assertThat(mostOpen).as("the longest backlog").isBetween(2, 60);
    }

    /** Prepared programs on that row commit many in each round of the log. */
    @Test
    @KnownBug(journal = "a-busy-row-commits-once-a-round", failsWith = "the milliseconds for a thousand")
    void aThousandTransactionsOnOneRowNeedFewerThanAThousandRounds() {
        run(steps -> steps.put(MEMORY, row(HOT, 0)));
        List<Twinlog> brokers = many(10, _ -> cluster.connect());
        cluster.nodes().forEach(node -> node.host().uplink().set(Condition.delayed(MILLISECOND)));
        long start = cluster.world().now();

        await(allOf(many(
                1000,
                number -> brokers.get(number % brokers.size())
                        .withTimeout(Duration.ofMinutes(1))
                        .transactAsync(tx -> tx.getForUpdateAsync(MEMORY, id(HOT))
                                .thenApply(old -> tx.put(
                                        MEMORY, row(HOT, old.orElseThrow().getLong("count") + 1)))))));

        assertThat(count(MEMORY, HOT)).isEqualTo(1000);
        assertThat((cluster.world().now() - start) / MILLISECOND)
                .as("the milliseconds for a thousand")
                .isLessThan(500);
    }

    /** Each call of the prepared read has another user among its arguments, so only the step on the busy row is the same. */
    @Test
    void transactionsThatReadTheRowAmongOthersQueueForItInTheirClient() {
        load(1000, (steps, user) -> steps.put(DISK, row(numbered(user), 0)));
        run(steps -> steps.put(MEMORY, row(HOT, 0)));
        Prepared lookUp = steps(steps -> {
                    steps.get(DISK, with("id", arg(0)));
                    steps.getForUpdate(MEMORY, with("id", arg(1)));
                })
                .prepare();
        Twinlog broker = cluster.connect().withTimeout(Duration.ofMinutes(1));

        var all = allOf(many(
                400,
                user -> broker.transactAsync(tx -> tx.runAsync(lookUp, Arguments.of(numbered(user), HOT))
                        .thenApply(_ -> tx.put(MEMORY, row(HOT, user))))));
        cluster.await("all have committed", () -> {
            mostOpen = Math.max(
                    mostOpen,
                    manager().node().workers().stream()
                            .mapToInt(Worker::waitingCount)
                            .sum());
            return all.isDone();
        });
        await(all);

        assertThat(mostOpen).as("the most that waited on the lock manager").isLessThan(20);
    }

    @Test
    void aQueueOfInteractiveTransactionsCostsTheDiskNoFlush() {
        world = cluster.world();
        cluster.setDisks(MILLISECOND, 1 << 20);
        arrive(300, many(9, _ -> cluster.connect()), broker -> increment(broker, "k" + lastConnection++, DISK));
        cluster.runFor(SECOND);
        await(begin().tx().getForUpdateAsync(MEMORY, id(HOT)));
        var waiter = begin().tx().getForUpdateAsync(MEMORY, id(HOT));

        long proposals = many(1000, _ -> {
                    cluster.runFor(MILLISECOND);
                    return manager().node().cluster().status().disk().lastIndex();
                })
                .stream()
                .distinct()
                .count();

        assertThat(waiter).isNotDone();
        assertThat(proposals).as("flushes for 300 commits").isLessThan(300);
    }

    /** At a light load every commit has a flush of its own anyway, so only a heavy one shows what the queue costs. */
    @Test
    void norDoesItMakeTheBatchesSmaller() {
        world = cluster.world();
        cluster.setDisks(MILLISECOND, 1 << 20);
        arrive(10_000, many(9, _ -> cluster.connect()), broker -> increment(broker, "k" + lastConnection++, DISK));
        cluster.runFor(SECOND / 2);
        long alone = diskEntriesInHalfASecond();
        await(begin().tx().getForUpdateAsync(MEMORY, id(HOT)));
        var waiter = begin().tx().getForUpdateAsync(MEMORY, id(HOT));

        long besideTheQueue = diskEntriesInHalfASecond();

        assertThat(waiter).isNotDone();
        assertThat(besideTheQueue)
                .as("entries for 5,000 commits")
                .isLessThan(1500)
                .isLessThan(alone * 5 / 4);
    }

    private long diskEntriesInHalfASecond() {
        long before = manager().node().cluster().status().disk().lastIndex();
        cluster.runFor(SECOND / 2);
        return manager().node().cluster().status().disk().lastIndex() - before;
    }

    private String anyUser() {
        return numbered(world.dice().nextInt(USERS));
    }

    private void arrive(int perSecond, List<Twinlog> brokers, Function<Twinlog, CompletableFuture<?>> call) {
        world.after((long) (world.dice().nextExponential() * SECOND / perSecond), () -> {
            var _ = call.apply(world.dice().pick(brokers));
            arrive(perSecond, brokers, call);
        });
    }

    private CompletableFuture<Long> admit(Twinlog broker, String client) {
        String user = anyUser();
        long connection = ++lastConnection;
        return broker.transactAsync(tx -> tx.getAsync(DISK, id(user))
                        .thenCompose(_ -> tx.getForUpdateAsync(MEMORY, id(client)))
                        .thenCompose(old -> old.isEmpty() ? completedFuture(false) : hasTopics(tx, old.get()))
                        .thenApply(_ -> tx.put(MEMORY, row(client, connection))))
                .thenApply(_ -> connection);
    }

    private CompletableFuture<?> release(Twinlog broker) {
        long connection = owner;
        return broker.transactAsync(tx -> tx.getForUpdateAsync(MEMORY, id(HOT)).thenCompose(old -> {
            if (old.isEmpty() || old.get().getLong("count") != connection) {
                return completedFuture(false);
            }
            tx.delete(MEMORY, id(HOT));
            return hasTopics(tx, old.get());
        }));
    }

    private static CompletableFuture<Boolean> hasTopics(Transaction tx, Row claim) {
        return tx.scanAsync(Scan.of(TOPICS).prefix(with("connection", claim.getLong("count"))))
                .thenApply(page -> !page.rows().isEmpty());
    }
}
