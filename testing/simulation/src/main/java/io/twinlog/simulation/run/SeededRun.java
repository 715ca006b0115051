package io.twinlog.simulation.run;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;

import io.twinlog.checker.Checker;
import io.twinlog.checker.Report;
import io.twinlog.checker.history.History;
import io.twinlog.client.Twinlog;
import io.twinlog.node.leader.ChangeRetention;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.brokers.Brokers;
import io.twinlog.simulation.checks.Agreement;
import io.twinlog.simulation.checks.ContinuousBackup;
import io.twinlog.simulation.checks.Epochs;
import io.twinlog.simulation.checks.Fullness;
import io.twinlog.simulation.checks.NoDeadCall;
import io.twinlog.simulation.checks.NoFalseAlarm;
import io.twinlog.simulation.checks.NothingNewEarly;
import io.twinlog.simulation.faults.Bursts;
import io.twinlog.simulation.faults.Nemesis;
import io.twinlog.simulation.faults.Operator;
import io.twinlog.simulation.faults.Rollbacks;
import io.twinlog.simulation.faults.Upgrades;
import io.twinlog.simulation.schema.ExpiringRows;
import io.twinlog.simulation.schema.KeyedWrites;
import io.twinlog.simulation.schema.LinkedRows;
import io.twinlog.simulation.schema.SchemaChurn;
import io.twinlog.simulation.schema.TopicRows;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.Trace;
import io.twinlog.simulation.world.World;
import io.twinlog.workload.Workload;
import io.twinlog.workload.WorkloadSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed: a cluster under load and faults, then healed, then judged. */
public final class SeededRun {
    /**
     * @param failure null if every check passed
     * @param reached the kinds of line that were logged
     */
    public record Verdict(
            long seed,
            @Nullable Throwable failure,
            long fingerprint,
            long simulatedNanos,
            long transactions,
            Set<String> reached,
            Set<Enum<?>> marks) {}

    private final World world;
    private final Dice dice;
    private final Setup setup;
    private final SimulatedCluster cluster;
    private final History history = new History();
    private final Epochs epochs;
    private final Operator operator;
    private final Upgrades upgrades;
    private final Bursts bursts;
    private final Workload workload;
    private final SchemaChurn churn;
    private final @Nullable Brokers brokers;
    private final @Nullable KeyedWrites keyedWrites;
    private final @Nullable LinkedRows linkedRows;
    private final @Nullable ExpiringRows expiringRows;
    private final @Nullable TopicRows topicRows;
    private final @Nullable ContinuousBackup backup;

    private boolean churns;

    private SeededRun(long seed, World world) {
        this.world = world;
        dice = world.dice().fork();
        setup = Setup.choose(dice, trustsDisks(seed), changeRetention(seed));
        world.trace().note("* {}", setup);
        cluster = new SimulatedCluster(world, setup.seats(), setup::configure);
        cluster.network().setWeather(setup.weather());
        cluster.setDisks(setup.longestFlush(), setup.checkpointPartBytes());
        for (int i = 0; i < setup.replicas(); i++) {
            cluster.addReplica();
        }
        epochs = new Epochs(world);
        cluster.observe(epochs);
        cluster.observe(new Agreement());
        cluster.observe(new NothingNewEarly(cluster));
        cluster.observe(new NoFalseAlarm());
        Fullness fullness = new Fullness();
        cluster.observe(fullness);
        NoDeadCall noDeadCall = new NoDeadCall(cluster);
        cluster.observe(noDeadCall);
        cluster.observeClients(noDeadCall);
        operator = new Operator(cluster, dice.fork());
        upgrades = new Upgrades(cluster, dice.fork(), operator);
        // A burst is long enough for a few disk commits in a row.
        long commit = 4 * setup.weather().longestDelay() + setup.longestFlush();
        long period = Math.max(setup.silence() * dice.pick(3, 5, 9) / 4, 8 * commit);
        bursts = new Bursts(world, period, commit);
        WorkloadSettings load = new WorkloadSettings(
                "t_", dice.pick(2, 4, 4, 8, 8, 16), Duration.ofNanos(commit / 4), Set.copyOf(setup.features()));
        workload = new Workload(connectClients(), bursts, history, load, dice.nextLong());
        churn = new SchemaChurn(world, cluster.connect(), bursts, setup.dropsSessions(), fullness::takeSeen);
        brokers = hasBrokers(seed) ? new Brokers(cluster, dice.fork(), bursts) : null;
        expiringRows = hasExpiry(seed) ? new ExpiringRows(cluster, bursts, dice.fork()) : null;
        keyedWrites = hasExpiry(seed) ? new KeyedWrites(cluster, bursts, dice.fork()) : null;
        linkedRows = hasLinkedRows(seed) ? new LinkedRows(cluster, bursts, dice.fork()) : null;
        topicRows = hasTopics(seed) ? new TopicRows(cluster, bursts, dice.fork()) : null;
        backup = hasBackup(seed)
                ? new ContinuousBackup(
                        cluster, () -> churns, !changeRetention(seed).equals(ChangeRetention.DEFAULT))
                : null;
    }

    /** One seed in five follows the change log. */
    private static boolean hasBackup(long seed) {
        return seed % 5 == 1;
    }

    /** In two seeds of seven that log is cut all the time. */
    private static ChangeRetention changeRetention(long seed) {
        return seed % 7 < 2 ? new ChangeRetention(Duration.ofSeconds(4), 16_000) : ChangeRetention.DEFAULT;
    }

    /** Waiting for leases to run out makes a run longer, so only one seed in eight has them. */
    static boolean hasBrokers(long seed) {
        return seed % 8 == 5;
    }

    /** Another seed in eight has rows that expire, and keyed requests, which rest on them. */
    static boolean hasExpiry(long seed) {
        return seed % 8 == 1;
    }

    /** Another has queries and watches by topic. */
    static boolean hasTopics(long seed) {
        return seed % 8 == 3;
    }

    /** Another has transactions that read ahead. */
    static boolean hasLinkedRows(long seed) {
        return seed % 8 == 7;
    }

    /** Another goes on with a careless operator. */
    private static boolean hasRollbacks(long seed) {
        return seed % 8 == 2;
    }

    /** One seed in three runs with {@code --trust-disks}. */
    private static boolean trustsDisks(long seed) {
        return seed % 3 == 2;
    }

    public static Verdict run(long seed, Trace trace) {
        return run(seed, trace, _ -> {});
    }

    /** @param extra adds load and checks of its own, before any node has started */
    public static Verdict run(long seed, Trace trace, Consumer<SimulatedCluster> extra) {
        World world = new World(seed, trace);
        SeededRun run = new SeededRun(seed, world);
        Throwable failure = null;
        try (SimulatedCluster _ = run.cluster) {
            extra.accept(run.cluster);
            run.play();
            if (hasRollbacks(seed)) {
                run.rollBack();
            }
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            failure = e;
        }
        return new Verdict(
                seed,
                failure,
                world.fingerprint(),
                world.now(),
                run.history.transactions().size(),
                trace.patterns(),
                trace.marks());
    }

    private List<Twinlog> connectClients() {
        List<String> replicas = cluster.nodes().stream()
                .filter(SimulatedNode::isReplica)
                .map(node -> node.host().address())
                .toList();
        List<Twinlog> clients = new ArrayList<>();
        for (int i = dice.pick(1, 2, 3, 3, 4); i > 0; i--) {
            clients.add(
                    cluster.connect(options -> options.timeout(Duration.ofMillis(dice.pick(500, 3000, 10_000, 10_000)))
                            .retryRefusals(dice.chance(0.8))
                            .readFrom(dice.some(replicas, 2))));
        }
        return clients;
    }

    private void play() {
        CompletableFuture<Boolean> loaded = new CompletableFuture<>();
        cluster.nodes().forEach(node -> world.after(dice.spread(1, 20 * MILLISECOND), () -> operator.start(node)));
        workload.start(() -> loaded.complete(true));
        churns = dice.chance(0.6);
        if (churns) {
            churn.start();
        }
        boolean faultsWhileFounding = dice.chance(0.1);
        if (!faultsWhileFounding) {
            cluster.await(loaded);
        }
        Nemesis nemesis = new Nemesis(cluster, dice.fork(), operator, bursts, setup.faults(), setup.silence());
        injectFaults(nemesis);
        bursts.thinOutEvery(5 * SECOND);
        if (dice.chance(0.3)) {
            carryOnWithAMajority();
        }
        heal();
        cluster.await("the memory tables have room", nemesis::hasTidiedUp);
        cluster.await(loaded);
        upgrades.finish();
        awaitCommits();
        finish();
    }

    private void injectFaults(Nemesis nemesis) {
        long duration = setup.silence() * dice.pick(5, 10, 15, 25);
        for (int strikes = dice.pick(2, 3, 4, 6, 10, 16); strikes > 0; strikes--) {
            nemesis.strikeAfter(dice.nextLong(duration));
        }
        upgrades.spreadOver(duration);
        if (brokers != null) {
            brokers.start(duration);
        }
        world.after(dice.nextLong(duration), () -> NoFalseAlarm.verifyInPassing(cluster));
        nemesis.ambush(dice.pick(0, 10, 20, 40) / 100.0);
        cluster.runFor(duration + 2 * setup.silence());
        world.trace().note("* the faults end");
        nemesis.stop();
        if (brokers != null) {
            brokers.stop();
        }
    }

    /** Whatever state the faults left, a bare majority with intact disks must get going without the rest. */
    private void carryOnWithAMajority() {
        List<SimulatedNode> seated = operator.seated();
        List<SimulatedNode> left = new ArrayList<>(operator.damaged());
        dice.some(seated, seated.size()).stream()
                .filter(node -> !left.contains(node) && operator.isDispensable(node))
                .toList()
                .forEach(left::add);
        left.subList((seated.size() - 1) / 2, left.size()).clear();

        if (operator.changingSeats()
                || operator.hasOpenDeclaration()
                || !operator.founded()
                || !left.containsAll(operator.damaged())
                || !left.stream().allMatch(operator::isDispensable)) {
            return;
        }
        world.trace().note("* the others must carry on without {}", left);
        boolean silent = dice.nextBoolean();
        left.forEach(silent ? SimulatedNode::cutPower : SimulatedNode::kill);
        long committed = workload.committed();
        // Earlier faults may have left no witness of a death, but a kill is given time to be proved.
        AtomicLong declareAt = new AtomicLong(world.now() + (silent ? SECOND : 4 * SECOND));
        cluster.await("a bare majority commits", () -> {
            if (world.now() > declareAt.get()) {
                declareAt.set(world.now() + 100 * MILLISECOND);
                operator.declareAwaitedSeatsLost();
            }
            return workload.committed() > committed + 2;
        });
    }

    private void heal() {
        cluster.await("every declaration is answered", () -> !operator.hasOpenDeclaration());
        operator.inService().forEach(operator::start);
        cluster.await("the seats have changed", () -> !operator.changingSeats());
        // A corrupt disk is found out only when it is used.
        cluster.await("every damaged disk is rebuilt", () -> {
            operator.giveEpochIfAsked();
            return operator.damaged().isEmpty();
        });
        cluster.awaitReady(operator.inService());
        if (dice.chance(0.1)) {
            world.trace().note("* every node loses power, to show what the disks hold");
            operator.inService().forEach(SimulatedNode::cutPower);
            operator.inService().forEach(operator::start);
        }
    }

    private void awaitCommits() {
        long committed = workload.committed();
        cluster.await("the healed cluster commits", () -> workload.committed() > committed + 2);
    }

    private void finish() {
        world.trace().note("* the clients stop");
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        // A bulk write that waits can fill a tiny budget, and the workload's last reads must not be refused.
        cluster.await(churn.finish());
        workload.finish(() -> finished.complete(true));
        bursts.end();
        world.runUntil(finished::isDone, 300 * SECOND);
        if (!workload.problems().isEmpty()) {
            throw new AssertionError("workload: " + String.join("\n", workload.problems()));
        }
        cluster.await(finished);

        cluster.awaitReady(operator.inService());
        if (brokers != null) {
            brokers.check();
        }
        if (keyedWrites != null) {
            keyedWrites.finish();
        }
        if (linkedRows != null) {
            linkedRows.finish();
        }
        if (topicRows != null) {
            topicRows.check();
        }
        if (expiringRows != null) {
            expiringRows.check();
        }
        epochs.check(operator.seatings(), history);
        Report report = Checker.check(history);
        if (!report.passed()) {
            throw new AssertionError("history: " + report.anomalies().getFirst().kind() + "\n" + report);
        }
        checkAtRest();
        if (backup != null) {
            backup.check(operator.seated().getFirst());
        }
    }

    private void rollBack() {
        world.trace().note("* a careless operator takes over");
        new Rollbacks(cluster, dice.fork(), operator).play();
        checkAtRest();
    }

    private void checkAtRest() {
        Agreement.checkAtRest(cluster, operator.inService());
        NoFalseAlarm.verifyAtRest(cluster);
    }
}
