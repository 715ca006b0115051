package io.twinlog.simulation.faults;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;

import io.twinlog.client.RangeStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ForeignFolderException;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.SeedCoverage;
import io.twinlog.simulation.world.World;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A careless operator, who puts back most disks, or declares seats lost that then return. Both may give up commits, which the
 * history's checker would reject. So this follows the judged run, and keeps its own account of the rows that must be there.
 */
public final class Rollbacks {
    private static final String TABLE = "ledger";
    private static final long RETRY = 100 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final World world;
    private final Dice dice;
    private final Operator operator;
    private final List<SimulatedNode> seats;
    private final Twinlog db;
    private Set<Long> rows = new TreeSet<>();
    private long lastRow;
    private Version lastVersion = Version.ZERO;
    private long adviceAt;

    public Rollbacks(SimulatedCluster cluster, Dice dice, Operator operator) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = dice;
        this.operator = operator;
        this.seats = operator.seated();
        this.db = cluster.connect();
    }

    /** Takes a healed cluster, and leaves one. */
    public void play() {
        cluster.nodesExcept(operator.inService()).forEach(SimulatedNode::kill);
        var _ = call(() -> db.tables()
                .createAsync(TableBuilder.diskTable(TABLE).key("id", INT64).build()));
        for (int round = dice.pick(1, 1, 2); round > 0; round--) {
            playRound();
        }
    }

    private void playRound() {
        List<SimulatedNode> lost = dice.some(seats, Math.min(dice.pick(0, 0, 1, 4), (seats.size() - 1) / 2));
        List<SimulatedNode> rest =
                seats.stream().filter(node -> !lost.contains(node)).toList();
        int fewest = lost.isEmpty() ? seats.size() / 2 + 1 : 0;
        List<SimulatedNode> old =
                dice.some(rest, dice.pick(rest.size(), fewest + dice.nextInt(rest.size() - fewest + 1)));
        Map<SimulatedNode, Runnable> copies = new LinkedHashMap<>();
        Set<Long> copied = Set.of();
        for (SimulatedNode node : old) {
            if (copies.isEmpty() || dice.nextBoolean()) {
                commitEverywhere();
            }
            copies.put(node, OldCopies.take(node));
            copied = new TreeSet<>(rows);
        }
        commitEverywhere();

        seats.forEach(dice.nextBoolean() ? SimulatedNode::cutPower : SimulatedNode::kill);
        copies.forEach((node, copy) -> putBack(node, copy, old.size() == seats.size()));
        for (SimulatedNode node : dice.some(rest, rest.size())) {
            operator.start(node);
            cluster.runFor(dice.spread(1, SECOND));
        }
        expectRows(old.size() == rest.size() ? copied : rows);
        commit();
        if (2 * old.size() > seats.size()) {
            world.trace().mark(SeedCoverage.MOST_DISKS_PUT_BACK);
        }

        adviceAt = Long.MAX_VALUE;
        await("every declaration is answered", () -> !operator.hasOpenDeclaration());
        adviceAt = 0;
        for (SimulatedNode node : lost) {
            world.trace().mark(SeedCoverage.LOST_SEAT_RETURNED);
            operator.start(node);
        }
        commitEverywhere();
        old.forEach(node -> OldCopies.flag(node, false));
        expectRows(rows);
    }

    /** The flag is forgotten wherever the guarantees allow that. */
    private void putBack(SimulatedNode node, Runnable copy, boolean withAllOthers) {
        boolean flagged = withAllOthers || node.settings().cluster().trustDisks() || dice.nextBoolean();
        world.trace().note("* {} is put back, {} --disk-restored", node, flagged ? "with" : "without");
        copy.run();
        OldCopies.flag(node, flagged);
    }

    private void commit() {
        Steps steps = new Steps();
        steps.put(TABLE, with("id", ++lastRow));
        Version version = call(() -> db.runAsync(steps)).version();
        if (version.compareTo(lastVersion) <= 0) {
            throw new AssertionError("rollback: a version fell\n" + version + " follows " + lastVersion);
        }
        lastVersion = version;
        rows.add(lastRow);
    }

    private void commitEverywhere() {
        commit();
        long flushedAt = world.now() + 2 * SECOND;
        await(
                "every node is ready",
                () -> world.now() > flushedAt && operator.inService().stream().allMatch(SimulatedNode::ready));
    }

    /** A row that was once given up must not come back. */
    private void expectRows(Set<Long> atLeast) {
        Set<Long> found = new TreeSet<>();
        Steps steps = new Steps();
        RangeStep scan = steps.scan(Scan.of(TABLE));
        call(() -> db.runAsync(steps)).page(scan).rows().forEach(row -> found.add(row.getLong("id")));
        if (!found.containsAll(atLeast) || !rows.containsAll(found)) {
            throw new AssertionError(
                    "rollback: wrong rows\n%s, but at least %s and at most %s".formatted(found, atLeast, rows));
        }
        rows = found;
    }

    private <T> T call(Supplier<CompletableFuture<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        repeat(call, result);
        await("a call succeeds after a rollback", result::isDone);
        return result.join();
    }

    private <T> void repeat(Supplier<CompletableFuture<T>> call, CompletableFuture<T> result) {
        var _ = call.get().whenComplete((value, error) -> {
            if (error == null) {
                result.complete(value);
            } else {
                world.after(RETRY, () -> repeat(call, result));
            }
        });
    }

    private void await(String what, BooleanSupplier condition) {
        try {
            cluster.await(what, () -> {
                followAdvice();
                return condition.getAsBoolean();
            });
        } catch (ForeignFolderException exit) {
            List<SimulatedNode> exited = saying("reading its disk");
            if (exited.isEmpty() || !String.valueOf(exit.getMessage()).contains("Start this node again")) {
                throw exit;
            }
            exited.forEach(this::restart);
            await(what, condition);
        }
    }

    /** Does what the nodes' status asks for, and nothing else. */
    private void followAdvice() {
        if (world.now() < adviceAt) {
            return;
        }
        adviceAt = world.now() + SECOND;
        operator.declareAwaitedSeatsLost();
        for (SimulatedNode node : saying("start this node with --disk-restored")) {
            OldCopies.flag(node, true);
            restart(node);
        }
        for (SimulatedNode node : saying("beside --disk-restored")) {
            OldCopies.giveEpochAbove(node, lastVersion.epoch());
            restart(node);
            OldCopies.giveEpochAbove(node, 0);
        }
    }

    private List<SimulatedNode> saying(String words) {
        return seats.stream()
                .filter(node -> node.running()
                        && node.node().cluster().status().waitingFor().contains(words))
                .toList();
    }

    private void restart(SimulatedNode node) {
        node.kill();
        operator.start(node);
    }
}
