package io.twinlog.simulation.sites;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Terms;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Outcome;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.Uplink;
import io.twinlog.standby.ExtraCommits;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.site.TableRows;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each transaction adds one to a row of its own, and to two totals. It also puts a row with a time to live. Faults and steps
 * of the clocks hit both sites and the links, between and during switches of both kinds. {@code -Dsites.seeds=N} runs more seeds.
 */
class SwitchSeedsTest {
    private static final Duration LIFE = Duration.ofHours(1);

    private Pair pair;
    private Dice dice;
    private final List<SimulatedClient> links = new ArrayList<>();
    private final Map<String, Version> acknowledged = new HashMap<>();
    private final Set<String> refused = new HashSet<>();
    private final Set<String> exported = new HashSet<>();
    private final List<String> wrong = new ArrayList<>();
    private int calls;
    private int open;
    private boolean isOver;

    static LongStream seeds() {
        return LongStream.rangeClosed(Long.getLong("sites.first", 1), Long.getLong("sites.seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyAcknowledgedCommitIsAtThePrimaryOnceOrWasExported(long seed) {
        try (Pair sites = Pair.atLevels(seed, seed % 4 == 2, seed % 8 >= 6)) {
            pair = sites;
            dice = pair.east.world().diceFor("sites");
            jumpClocks(pair.east.world().diceFor("clocks"));
            links.add(pair.follow());
            links.add(pair.startLink());
            for (int client = 0; client < 3; client++) {
                write(pair.atBoth(), 0);
            }
            readTotals(pair.at(pair.east));
            readTotals(pair.at(pair.west));
            SimulatedCluster primary = pair.east;
            for (int round = 0; round < 4; round++) {
                for (int faults = dice.nextInt(3); faults > 0; faults--) {
                    strike();
                    pair.east.runFor(dice.between(0, 4 * SECOND));
                }
                primary = pair.otherThan(primary);
                if (round == 0 || (round > 1 && dice.chance(0.5))) {
                    switchAsPlanned(primary);
                } else {
                    force(primary);
                }
                pair.awaitPhase(pair.otherThan(primary), Phase.FOLLOWING);
                int before = acknowledged.size();
                primary.await("writes go on", () -> acknowledged.size() > before + 10);
            }
            isOver = true;
            primary.await("every call has ended", () -> open == 0);
            check(pair.at(primary));
            pair.awaitSameTables();
        }
    }

    /** A whole site steps, or one machine, by seconds or by more than a timed row lives. */
    private void jumpClocks(Dice clocks) {
        List<SimulatedNode> site = clocks.pick(List.of(pair.east, pair.west)).nodes();
        long most = clocks.chance(0.5) ? 20_000 : 4 * LIFE.toMillis();
        long step = clocks.nextLong(2 * most) - most;
        (clocks.chance(0.7) ? site : List.of(clocks.pick(site)))
                .forEach(node -> node.host().jumpWallClock(step));
        if (!isOver) {
            pair.east.world().after(clocks.between(0, 4 * SECOND), () -> jumpClocks(clocks));
        }
    }

    private void later(Runnable step) {
        if (!isOver) {
            pair.east.world().after(dice.between(0, 60 * MILLISECOND), step);
        }
    }

    private void write(Twinlog db, long generation) {
        String id = "call" + calls++;
        Steps steps = new Steps();
        List.of("first", id, "second").forEach(row -> steps.add(DISK, with("id", row), "count", Terms.value(1)));
        steps.put(DISK, with("id", "timed " + id).and("count", 1)).ttl(LIFE);
        open++;
        var _ = db.runAsync(steps).whenComplete((result, error) -> {
            open--;
            if (error == null) {
                acknowledged.put(id, result.version());
            } else if (((TwinlogException) TwinlogException.unwrap(error)).outcome() != Outcome.UNKNOWN) {
                refused.add(id);
            }
            long seen = error == null ? Generations.of(result.epoch()) : generation;
            if (seen < generation || seen % 2 == 1) {
                wrong.add(id + " committed in generation " + seen + ", after " + generation);
            }
            later(() -> write(db, seen));
        });
    }

    private void readTotals(Twinlog db) {
        Steps steps = new Steps();
        RowStep first = steps.get(DISK, with("id", "first"));
        RowStep second = steps.get(DISK, with("id", "second"));
        var _ = db.staleReads().runAsync(steps.prepare(), Arguments.none()).whenComplete((result, error) -> {
            if (error == null && count(result, first) != count(result, second)) {
                wrong.add("half a transaction at " + result.version());
            }
            later(() -> readTotals(db));
        });
    }

    private static long count(Result result, RowStep step) {
        return result.row(step).map(row -> row.getLong("count")).orElse(0L);
    }

    /** Each fault ends by itself. */
    private void strike() {
        SimulatedCluster site = dice.pick(List.of(pair.east, pair.west));
        List<SimulatedNode> hit =
                dice.chance(0.4) ? site.nodes() : site.findLeader().stream().toList();
        long lasts = dice.between(100 * MILLISECOND, 3 * SECOND);
        int kind = dice.nextInt(7);
        if (kind == 4) {
            site.isolate(List.of(dice.pick(site.nodes())));
            site.world().after(lasts, site::heal);
        } else if (kind == 5) {
            List<Uplink> lines =
                    links.stream().map(link -> link.task().host().uplink()).toList();
            Uplink.Condition poor = new Uplink.Condition(dice.between(0, 600 * MILLISECOND), 0.02, 20_000);
            lines.forEach(line -> line.set(poor));
            site.world().after(2 * lasts, () -> lines.forEach(line -> line.set(Uplink.Condition.PERFECT)));
        } else if (kind == 6) {
            site.nodes().forEach(node -> node.logDisk().hang(lasts, false));
        } else if (kind == 0) {
            links.remove(dice.nextInt(links.size())).task().kill();
            links.add(pair.startLink());
        } else if (kind == 1) {
            links.forEach(link ->
                    site.nodes().forEach(node -> site.network().cut(link.task().host(), node.host())));
            site.world().after(lasts, site::heal);
        } else {
            hit.stream()
                    .filter(SimulatedNode::running)
                    .forEach(kind == 2 ? SimulatedNode::kill : SimulatedNode::cutPower);
            site.world().after(lasts, () -> start(hit));
        }
    }

    private static void start(List<SimulatedNode> nodes) {
        nodes.stream().filter(node -> !node.running()).forEach(SimulatedNode::start);
    }

    private <T> T insist(Supplier<CompletableFuture<T>> order) {
        for (int tries = 0; ; tries++) {
            try {
                return pair.await(order.get());
            } catch (TwinlogException | Failure refusal) {
                if (tries == 20) {
                    throw new AssertionError("after " + pair.news, refusal);
                }
                pair.east.runFor(SECOND);
            }
        }
    }

    private void switchAsPlanned(SimulatedCluster next) {
        if (dice.chance(0.7)) {
            next.world().after(dice.between(0, 600 * MILLISECOND), this::strike);
        }
        SiteView view = insist(() -> Sites.switchTo(pair.site(next), pair.site(pair.otherThan(next))));
        assertThat(view.record().progress().isDrained()).isTrue();
    }

    /** The old site is cut off from the links, and goes on committing for a while before it stops. */
    private void force(SimulatedCluster next) {
        SimulatedCluster old = pair.otherThan(next);
        old.runFor(4 * SECOND);
        links.forEach(link ->
                old.nodes().forEach(node -> old.network().cut(link.task().host(), node.host())));
        old.runFor(dice.between(0, 500 * MILLISECOND));
        old.nodes().forEach(SimulatedNode::cutPower);
        SiteView view = insist(() -> pair.site(next).promote(true, 0));
        old.runFor(dice.between(0, 2 * SECOND));
        start(old.nodes());
        old.runFor(dice.between(0, 3 * SECOND));
        old.heal();
        old.await(
                "the old site follows, or says why not",
                () -> pair.recordOf(old).phase() == Phase.FOLLOWING
                        || !pair.recordOf(old).problem().isEmpty());
        if (pair.recordOf(old).phase() == Phase.FENCED) {
            export(old, view.record().progress().position().version());
            insist(() -> Sites.start(pair.site(old), pair.site(next), true));
        }
    }

    private void export(SimulatedCluster old, Version lastShared) {
        ExtraCommits extra = insist(() -> ExtraCommits.of(pair.site(old), pair.site(pair.otherThan(old))));
        int tableId = old.awaitLeader().node().disk().schema().table(DISK).id();
        while (!extra.isOver()) {
            insist(extra::next).forEach(record -> {
                assertThat(record.commit().version()).isGreaterThan(lastShared);
                TableRows.allOf(record).stream()
                        .filter(rows -> rows.tableId() == tableId)
                        .forEach(rows -> rows.forEach((key, _) ->
                                exported.add(((Value.Text) Keys.decode(key).getFirst()).value())));
            });
        }
    }

    private void check(Twinlog db) {
        assertThat(wrong).isEmpty();
        long total = 0;
        for (int call = 0; call < calls; call++) {
            String id = "call" + call;
            long atPrimary = pair.await(
                            db.withTimeout(Duration.ofSeconds(30)).reads().getAsync(DISK, with("id", id)))
                    .map(row -> row.getLong("count"))
                    .orElse(0L);
            total += atPrimary;
            assertThat(pair.staleCount(db, DISK, "timed " + id))
                    .as("the timed row of %s", id)
                    .isEqualTo(atPrimary == 0 ? -1 : 1);
            assertThat(atPrimary + (exported.contains(id) ? 1 : 0))
                    .as("the runs of %s, which was acknowledged at %s", id, acknowledged.get(id))
                    .isBetween(acknowledged.containsKey(id) ? 1L : 0L, refused.contains(id) ? 0L : 1L);
        }
        assertThat(pair.staleCount(db, DISK, "first")).isEqualTo(total);
    }
}
