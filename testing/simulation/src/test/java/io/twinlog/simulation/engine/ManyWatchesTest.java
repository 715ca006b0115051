package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.ports.Access;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.ReplyCodec;
import io.twinlog.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No work grows as watches times writes, and watches that share work still get exactly their own changes. */
class ManyWatchesTest extends EngineScenario {
    private static final String PAIRS = "pairs";

    /** The counts are zero where there is no row. */
    private record Change(Version version, long oldCount, long newCount) {}

    private record Written(List<String> key, Change change) {}

    private static final class Watcher {
        final List<String> prefix;
        final CompletableFuture<Watch> watch;
        final List<Change> heard = new ArrayList<>();
        final List<Object> surprises = new ArrayList<>();
        Version through = Version.ZERO;
        int events;

        Watcher(Twinlog client, String table, List<String> prefix, @Nullable Version after) {
            this.prefix = prefix;
            watch = client.watchAsync(
                    table, prefix.stream().<Value>map(Value::of).toList(), after, this::hear);
        }

        private void hear(WatchEvent event) {
            events++;
            if (!(event instanceof WatchEvent.Changes batch) || batch.through().compareTo(through) <= 0) {
                surprises.add(event);
                return;
            }
            for (WatchEvent.Change change : batch.changes()) {
                heard.add(new Change(change.version(), countOf(change.oldRow()), countOf(change.newRow())));
                if (change.version().compareTo(through) <= 0) {
                    surprises.add(change.version() + " came after " + through);
                }
            }
            through = batch.through();
        }

        private static long countOf(@Nullable Row row) {
            return row == null ? 0 : row.getLong("count");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1000})
    void watchesThatResumeFromEverywhereShareTheirReadingOfTheHistory(int count) {
        List<Version> versions = many(
                count, number -> await(increment(db, numbered(number), MEMORY)).version());
        RawSession client = new RawSession(cluster, follower());

        client.send(many(count - 1, number -> {
            List<Value> next = List.of(Value.of(numbered(number + 1)));
            return client.call(1000, new Command.Watch(MEMORY, next, versions.get(number)));
        }));
        cluster.runFor(SECOND);

        assertThat(client.all(Reply.Changes.class))
                .flatMap(Reply.Changes::changes)
                .map(Reply.Change::position)
                .containsExactlyInAnyOrderElementsOf(
                        versions.stream().skip(1).map(Version::position).toList());
        assertThat((long) cluster.world().trace().count(Coverage.WATCH_HISTORY_READ))
                .isBetween(count - 1L, 3L * count);
    }

    @Test
    void nestedBeginningsGetALargeCommitAFewAtATime() {
        int watches = 200;
        SimulatedNode node = follower();
        // Each has a connection of its own, so that none falls behind for lack of room.
        List<RawSession> clients = many(watches, _ -> new RawSession(cluster, node, 6, Access.OPEN));
        for (int length = 1; length <= watches; length++) {
            List<Value> start = List.of(Value.of("a".repeat(length)));
            clients.get(length - 1)
                    .send(new Request.Call(1, 1000, 0, null, new Command.Watch(MEMORY, start, null, true)));
        }
        cluster.runFor(SECOND);
        List<String> ids = many(2000, row -> "a".repeat(1 + row % watches) + "/" + row);

        run(steps -> ids.forEach(id -> steps.put(MEMORY, row(id, 1))));
        run(steps -> steps.put(MEMORY, row("a".repeat(watches), 1)));
        cluster.runFor(10 * SECOND);

        for (int length = 1; length <= watches; length++) {
            assertThat(clients.get(length - 1).all(Reply.Changes.class))
                    .flatMap(Reply.Changes::changes)
                    .hasSize(1 + 10 * (watches - length + 1));
        }
        assertThat(cluster.world().trace().count(Coverage.WATCH_HISTORY_READ))
                .as("the turns in which 200,000 changes were given out")
                .isBetween(10, 500);
    }

    @Test
    void aWatchThatIsAMomentBehindDoesNotWaitForOneThatIsFarBehind() {
        List<Version> versions = many(
                60,
                _ -> run(steps -> steps.put(MEMORY, row("large", 1).and("data", new byte[300_000]))
                                .quiet())
                        .version());
        Twinlog reader = on(follower());

        List<Version> caughtUp = new ArrayList<>();
        for (Version after : List.of(versions.get(0), versions.get(1), versions.get(58))) {
            var _ = reader.watchAsync(MEMORY, List.of(Value.of("a")), after, _ -> caughtUp.add(after));
        }
        cluster.await("all catch up", () -> caughtUp.size() == 3);

        assertThat(caughtUp).startsWith(versions.get(58));
    }

    @Test
    void idleWatchesShareOneReportOfProgress() {
        RawSession client = watching(5, 500, List.of(Value.of("idle")));

        Version last = writeForASecond();

        assertThat(client.all(Reply.Changes.class)).isEmpty();
        assertThat(client.all(Reply.WatchProgress.class))
                .hasSizeLessThan(20)
                .endsWith(new Reply.WatchProgress(last, List.of()));
    }

    @Test
    void theListenersOfIdleWatchesTakeTurnsAndAllHearTheLastVersion() {
        List<Watcher> watchers = many(1000, number -> new Watcher(db, MEMORY, List.of(numbered(number)), null));
        watchers.forEach(watcher -> await(watcher.watch));

        awaitThrough(watchers, writeForASecond());

        assertThat(watchers).allMatch(watcher -> watcher.events <= 3);
    }

    @Test
    void watchesOfTheSameRowsGetFewBatchesAndOneCopyOfEachChange() {
        RawSession client = watching(5, 500, List.of());

        writeForASecond();

        assertThat(client.all(Reply.Changes.class)).isEmpty();
        assertThat(client.all(Reply.SharedChanges.class))
                .hasSizeLessThan(60)
                .allMatch(shared -> shared.sequences().size() == 500)
                .flatMap(shared -> ReplyCodec.decodeChanges(shared.changes()))
                .hasSize((int) count(MEMORY, "a"))
                .hasSizeGreaterThan(200);
    }

    @Test
    void gatheredChangesKeepTheNamesOfTheirTimeAndComeBeforeADrop() {
        Twinlog reader = on(follower());
        many(300, _ -> await(new Watcher(reader, MEMORY, List.of(), null).watch));
        List<String> heard = new ArrayList<>();
        await(reader.watchAsync(MEMORY, List.of(), null, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                batch.changes()
                        .forEach(change ->
                                heard.add(change.row().table().columnAt(2).name()));
            } else {
                heard.add(event.getClass().getSimpleName());
            }
        }));

        many(3, _ -> await(increment(db, "a", MEMORY)));
        await(db.tables().changeAsync(MEMORY, TableChange.NONE.rename("data", "body")));
        many(2, _ -> await(increment(db, "a", MEMORY)));
        await(db.tables().dropAsync(MEMORY));
        cluster.runFor(SECOND);

        assertThat(heard).containsExactly("data", "data", "data", "body", "body", "Ended");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachWatchGetsExactlyItsChangesThroughStallsAndFailovers(long seed) {
        Random random = new Random(seed);
        create(counters(memoryTable(PAIRS).key("group", STRING)));
        List<Twinlog> clients = many(5, _ -> cluster.connect());
        List<Written> written = new ArrayList<>();
        Map<List<String>, Long> counts = new HashMap<>();
        List<Watcher> watchers = new ArrayList<>();

        for (long count = 1; count <= 600; count++) {
            List<String> key = List.of("g" + random.nextInt(3), "k" + random.nextInt(20));
            Columns row =
                    row(key.getLast(), count).and("group", key.getFirst()).and("data", new byte[random.nextInt(6000)]);
            Version version = run(steps -> {
                        steps.put(MEMORY, row("beside", 1));
                        steps.put(PAIRS, row).quiet();
                    })
                    .version();
            written.add(new Written(key, new Change(version, counts.getOrDefault(key, 0L), count)));
            counts.put(key, count);
            int client = random.nextInt(clients.size());
            if (random.nextInt(6) == 0) {
                Version after =
                        random.nextBoolean() ? null : written.get(random.nextInt(written.size())).change.version;
                watchers.add(new Watcher(clients.get(client), PAIRS, key.subList(0, random.nextInt(3)), after));
            } else if (random.nextInt(20) == 0) {
                long nanos = random.nextInt(200) * MILLISECOND;
                cluster.clients()
                        .get(1 + client)
                        .openSockets()
                        .forEach(socket -> socket.otherEnd().stall(nanos));
            }
            if (count == 400) {
                (seed == 1 ? follower() : manager()).kill();
            }
            cluster.runFor(random.nextInt(4) * MILLISECOND);
        }
        watchers.forEach(watcher -> await(watcher.watch));
        awaitThrough(watchers, await(increment(db, "end", MEMORY)).version());

        for (Watcher watcher : watchers) {
            Version start = watcher.watch.join().start();
            assertThat(watcher.heard)
                    .isEqualTo(written.stream()
                            .filter(write ->
                                    write.key.subList(0, watcher.prefix.size()).equals(watcher.prefix))
                            .map(Written::change)
                            .filter(change -> change.version.compareTo(start) > 0)
                            .toList());
        }
    }

    @Test
    void watchesKeepOffTheLockManagerAndSpreadWhenTheirNodeDies() {
        restartWith(5, FeatureLevel.HIGHEST);
        List<Watch> watches = many(60, _ -> await(new Watcher(cluster.connect(), MEMORY, List.of(), null).watch));
        assertThat(cluster.world().runUntil(() -> !watches.stream().allMatch(Watch::isFollowing), 4 * SECOND))
                .isFalse();
        assertThat(status(manager()).watches()).isZero();

        SimulatedNode dead = follower();
        List<SimulatedNode> heirs = cluster.nodesExcept(List.of(dead, manager()));
        Map<SimulatedNode, Integer> before = new HashMap<>();
        heirs.forEach(node -> before.put(node, status(node).watches()));
        dead.kill();
        cluster.runFor(SECOND);
        before.forEach((node, had) -> assertThat(status(node).watches()).isGreaterThan(had));
        assertThat(status(manager()).watches()).isZero();

        manager().kill();
        cluster.runFor(8 * SECOND);
        assertThat(status(manager()).watches()).isZero();
        assertThat(watches).allMatch(Watch::isFollowing);
    }

    /** A session of this version, whose watches have started and whose replies so far are forgotten. */
    private RawSession watching(int version, int watches, List<Value> prefix) {
        RawSession client = new RawSession(cluster, follower(), version, Access.OPEN);
        client.send(many(watches, _ -> client.call(1000, new Command.Watch(MEMORY, prefix, null))));
        cluster.runFor(SECOND);
        assertThat(client.all(Reply.Done.class)).hasSize(watches);
        client.replies.clear();
        return client;
    }

    private Version writeForASecond() {
        List<Version> versions = many(300, _ -> {
            cluster.runFor(3 * MILLISECOND);
            return await(increment(db, "a", MEMORY)).version();
        });
        cluster.runFor(200 * MILLISECOND);
        return versions.getLast();
    }

    private void awaitThrough(List<Watcher> watchers, Version last) {
        cluster.world()
                .runUntil(
                        () -> watchers.stream().allMatch(watcher -> watcher.through.compareTo(last) >= 0), 5 * SECOND);
        assertThat(watchers).flatMap(watcher -> watcher.surprises).isEmpty();
        assertThat(watchers).map(watcher -> watcher.through).allMatch(through -> through.compareTo(last) >= 0);
    }
}
