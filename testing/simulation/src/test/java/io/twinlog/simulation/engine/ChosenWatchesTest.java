package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.ports.Access;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.ReplyCodec;
import io.twinlog.simulation.schema.PlainTopics;
import io.twinlog.simulation.schema.WatchedCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Watches by a beginning or a topic, of several memory tables, and from the present rows. */
class ChosenWatchesTest extends EngineScenario {
    private static final String SECOND_TABLE = "also_in_memory";

    private final List<WatchEvent> events = new ArrayList<>();

    private List<WatchEvent.Change> changes() {
        return events.stream()
                .flatMap(event -> event instanceof WatchEvent.Changes batch ? batch.changes().stream() : Stream.empty())
                .toList();
    }

    private List<WatchEvent> others() {
        return events.stream()
                .filter(event -> !(event instanceof WatchEvent.Changes))
                .toList();
    }

    @Test
    void aNodeSendsEachWatchOnlyTheKeysThatBeginSo() {
        Random random = new Random(1);
        List<String> starts = many(60, _ -> PlainTopics.anything(random)).stream()
                .map(text -> text.substring(0, random.nextInt(Math.min(text.length(), 4) + 1)))
                .toList();
        RawSession client = new RawSession(cluster, follower(), 6, Access.OPEN);
        for (int i = 0; i < starts.size(); i++) {
            client.send(new Request.Call(
                    i + 1, 1000, 0, null, new Command.Watch(MEMORY, List.of(Value.of(starts.get(i))), null, true)));
        }
        cluster.runFor(SECOND);
        client.send(new Request.Unwatch(1));
        cluster.runFor(SECOND);
        List<String> ids =
                many(500, _ -> PlainTopics.anything(random)).stream().distinct().toList();

        run(steps -> ids.forEach(id -> steps.put(MEMORY, row(id, 1))));
        cluster.runFor(SECOND);

        long[] sent = new long[starts.size() + 1];
        client.all(Reply.Changes.class)
                .forEach(
                        batch -> sent[(int) batch.sequence()] += batch.changes().size());
        for (Reply.SharedChanges shared : client.all(Reply.SharedChanges.class)) {
            for (long sequence : shared.sequences()) {
                sent[(int) sequence] +=
                        ReplyCodec.decodeChanges(shared.changes()).size();
            }
        }
        assertThat(sent[1]).isZero();
        for (int i = 1; i < starts.size(); i++) {
            String start = starts.get(i);
            assertThat(sent[i + 1])
                    .as(start)
                    .isEqualTo(ids.stream().filter(id -> id.startsWith(start)).count());
        }
    }

    @Test
    void aDiskWatchKeepsToItsRowsWhenItReadsTheChangeLog() {
        Version start = await(increment(db, "a/0/x", DISK)).version();
        List.of("a/1/x", "a/1/y", "ab/1/x", "a/2/x").forEach(id -> await(increment(db, id, DISK)));
        reset();

        await(db.watchAsync(Scan.of(DISK).matchesFilter(id("a/+/x")), start, events::add));
        List.of("b", "a/3/x", "a/3").forEach(id -> await(increment(db, id, DISK)));
        cluster.runFor(2 * SECOND);

        assertThat(changes())
                .extracting(change -> change.row().getString("id"))
                .containsExactly("a/1/x", "a/2/x", "a/3/x");
        assertThat(others()).singleElement().isInstanceOf(WatchEvent.Reset.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void thePresentRowsAndTheChangesAddUpThroughAFailoverAndAReset(String table) {
        Random random = new Random(2);
        load(400, (steps, n) -> steps.put(table, row(PlainTopics.anything(random), n)));
        Scan rows = Scan.of(table).matchesFilter(id("a/#")).limit(3);
        Twinlog writer = cluster.connect();
        List<WatchedCopy> copies = new ArrayList<>();
        for (Runnable fault : List.<Runnable>of(() -> {}, this::failOver, this::reset, () -> {})) {
            WatchedCopy copy = new WatchedCopy(table.equals(DISK));
            copies.add(copy);
            await(db.listAndWatchAsync(rows, copy, copy));
            List<CompletableFuture<Result>> writes = new ArrayList<>();
            for (int i = 0; i < 200; i++) {
                String id = "a/" + PlainTopics.anything(random);
                writes.add(
                        i % 4 == 0
                                ? writer.runAsync(steps(steps -> steps.delete(table, id(id))))
                                : increment(writer, id, table));
                cluster.runFor(MILLISECOND / 10);
                if (i == 20) {
                    assertThat(copy.isListed()).isFalse();
                    fault.run();
                }
            }
            await(allOf(writes).exceptionally(_ -> null));
            cluster.runFor(3 * SECOND);

            Map<String, Long> expected = list(rows).stream()
                    .collect(Collectors.toMap(row -> row.getString("id"), row -> row.getLong("count")));
            assertThat(copies).allSatisfy(each -> {
                assertThat(each.flaws()).isEmpty();
                assertThat(each.isListed()).isTrue();
                assertThat(each.counts()).isEqualTo(expected);
            });
        }
        assertThat(copies).extracting(WatchedCopy::gaps).containsExactly(0, 0, 1, 0);
    }

    @Test
    void severalMemoryTablesComeInOneOrderUntilOneIsDropped() {
        create(counters(memoryTable(SECOND_TABLE)));
        await(db.watchAsync(List.of(MEMORY, SECOND_TABLE), null, events::add));
        List<Version> expected = new ArrayList<>();
        for (Runnable fault : List.<Runnable>of(this::failOver, this::reset, () -> {})) {
            for (int i = 0; i < 30; i++) {
                String[] tables = i % 3 == 0
                        ? new String[] {MEMORY, SECOND_TABLE}
                        : new String[] {i % 3 == 1 ? MEMORY : SECOND_TABLE};
                Version version = await(increment(db, "a", tables)).version();
                expected.addAll(many(tables.length, _ -> version));
                cluster.runFor(7 * MILLISECOND);
            }
            cluster.runFor(SECOND);
            fault.run();
            cluster.runFor(2 * SECOND);
        }
        expected.add(await(increment(db, "a", MEMORY)).version());
        await(db.tables().dropAsync(SECOND_TABLE));
        await(increment(db, "late", MEMORY));
        cluster.runFor(SECOND);

        assertThat(changes()).extracting(WatchEvent.Change::version).isEqualTo(expected);
        assertThat(others())
                .<Class<?>>extracting(Object::getClass)
                .containsExactly(WatchEvent.Reset.class, WatchEvent.Ended.class);
    }

    @Test
    void aTableThatIsFarAheadOfTheOtherIsPausedAndLosesNothing() {
        create(counters(memoryTable(SECOND_TABLE)));
        Version start = await(increment(db, "a", MEMORY)).version();
        await(db.watchAsync(List.of(MEMORY, SECOND_TABLE), start, events::add));
        List<CompletableFuture<Result>> writes = many(
                24,
                n -> db.runAsync(steps(
                        steps -> steps.put(MEMORY, row("b" + n, n).and("data", new byte[500_000])))));
        await(allOf(writes));
        await(increment(db, "a", MEMORY, SECOND_TABLE));
        cluster.runFor(3 * SECOND);

        assertThat(others()).isEmpty();
        assertThat(changes()).hasSize(26).extracting(WatchEvent.Change::version).isSorted();
    }

    @Test
    void whatAWatchCannotDoIsRefused() {
        create(counters(memoryTable("hashed").unordered()));
        Scan all = Scan.of(MEMORY);
        for (Scan scan : List.of(
                all.where(with("count", 1)),
                all.descending(),
                all.columns("id"),
                all.from(id("a")),
                all.prefix(with("count", 1)))) {
            assertFails(db.watchAsync(scan, null, events::add), ErrorCode.BAD_REQUEST);
        }
        assertFails(
                db.watchAsync(all.matchesFilter(id("a#")), null, events::add), ErrorCode.BAD_REQUEST, "whole level");
        assertFails(
                db.listAndWatchAsync(Scan.of("hashed"), _ -> {}, events::add), ErrorCode.BAD_REQUEST, "needs a prefix");
        assertFails(db.watchAsync(List.of(MEMORY, DISK), null, events::add), ErrorCode.BAD_REQUEST, "memory table");
        assertFails(db.watchAsync(List.of(MEMORY, "none"), null, events::add), ErrorCode.NO_SUCH_TABLE);
    }
}
