package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.checker.features.CounterChecker;
import io.twinlog.checker.features.Increment;
import io.twinlog.checker.features.Increment.Counter;
import io.twinlog.checker.features.Increment.Table;
import io.twinlog.checker.features.WatchRecord;
import io.twinlog.checker.history.Stamp;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.node.NodeSettings;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Watches of disk tables under load, through restarts, resets and eras, judged as the fault runner judges them. */
class RecordedWatchesTest extends EngineScenario {
    private static final List<Table> BOTH = List.of(Table.DISK, Table.OTHER_DISK);

    private final List<Increment> acknowledged = new ArrayList<>();
    private final List<Reader> readers = new ArrayList<>();
    private final List<CompletableFuture<?>> writes = new ArrayList<>();
    private final Random random = new Random(0);

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 5));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void onlyAnEraCostsAGap(long seed) {
        random.setSeed(seed);
        cluster.close();
        cluster = SimulatedCluster.start(seed, 3, settings -> new NodeSettings(settings, settings()));
        db = cluster.connect();
        create(counters(memoryTable(MEMORY)));
        BOTH.forEach(table -> create(counters(diskTable(table.name()))));
        Version start = await(db.reads().versionAsync());
        writes.addAll(many(3, this::write));
        for (List<Table> tables : List.of(BOTH, List.of(Table.DISK))) {
            Twinlog client = cluster.connect();
            readers.add(new Reader(client, tables, start, Integer.MAX_VALUE));
            readers.add(new Reader(client, tables, start, 50));
        }

        for (int fault = 0; fault < 6; fault++) {
            pass(random.nextInt(150));
            List<SimulatedNode> victims = new ArrayList<>(cluster.nodes());
            Collections.shuffle(victims, random);
            victims.subList(0, random.nextInt(3)).clear();
            victims.forEach(SimulatedNode::cutPower);
            pass(random.nextInt(100));
            victims.forEach(
                    victims.size() == 3 && random.nextBoolean() ? OldCopies::startRestored : SimulatedNode::start);
            int before = acknowledged.size();
            for (int step = 0; step < 3000 && acknowledged.size() < before + 20; step++) {
                pass(1);
            }
        }
        pass(100);
        await(allOf(writes));
        Version end = await(db.reads().versionAsync());
        readers.forEach(Reader::open);
        cluster.runFor(10 * SECOND);

        CounterChecker checker = new CounterChecker(acknowledged);
        for (Reader reader : readers) {
            assertThat(checker.check(reader.record)).isEmpty();
            assertThat(reader.through).isGreaterThanOrEqualTo(end);
        }
    }

    private void pass(int steps) {
        for (int step = 0; step < steps; step++) {
            int writer = random.nextInt(writes.size());
            if (writes.get(writer).isDone()) {
                writes.set(writer, write(writer));
            }
            readers.forEach(Reader::act);
            cluster.runFor(20 * MILLISECOND);
        }
    }

    private CompletableFuture<?> write(int writer) {
        if (random.nextInt(3) == 0) {
            return increment(db, "any", MEMORY).exceptionally(_ -> null);
        }
        Steps steps = new Steps();
        List<RowStep> adds = BOTH.stream()
                .<RowStep>map(table -> steps.add(table.name(), id("" + writer), "count", value(1)))
                .toList();
        return db.runAsync(steps)
                .thenAccept(result -> BOTH.forEach(table -> acknowledged.add(new Increment(
                        new Counter(table, writer),
                        countOf(result.row(adds.getFirst()).orElse(null)) + 1,
                        stamp(result.version())))))
                .exceptionally(_ -> null);
    }

    private static long countOf(@Nullable Row row) {
        return row == null ? 0 : row.getLong("count");
    }

    private static Stamp stamp(Version version) {
        return new Stamp(version.epoch(), version.position());
    }

    private static WatchRecord.Change recorded(WatchEvent.Change change) {
        Counter counter = new Counter(
                Table.valueOf(change.row().table().name()),
                Long.parseLong(change.row().getString("id")));
        return new WatchRecord.Change(
                countOf(change.oldRow()), new Increment(counter, countOf(change.newRow()), stamp(change.version())));
    }

    private final class Reader {
        final WatchRecord record;
        private final Twinlog client;
        private final int meanStepsOpen;
        Version through;
        private @Nullable CompletableFuture<Watch> watch;

        Reader(Twinlog client, List<Table> tables, Version after, int meanStepsOpen) {
            this.client = client;
            this.meanStepsOpen = meanStepsOpen;
            through = after;
            record = new WatchRecord(tables, stamp(after), new ArrayList<>());
        }

        void act() {
            if (watch == null || watch.isCompletedExceptionally()) {
                if (random.nextInt(20) == 0) {
                    open();
                }
            } else if (watch.isDone() && random.nextInt(meanStepsOpen) == 0) {
                watch.join().close();
                watch = null;
            }
        }

        void open() {
            if (watch == null || watch.isCompletedExceptionally()) {
                note(through, WatchRecord.Resumed::new);
                List<String> names = record.tables().stream().map(Table::name).toList();
                watch = names.size() == 1
                        ? client.watchAsync(names.getFirst(), List.of(), through, this::hear)
                        : client.watchAsync(names, through, this::hear);
            }
        }

        private void hear(WatchEvent event) {
            switch (event) {
                case WatchEvent.Changes(var changes, Version end) ->
                    note(
                            end,
                            stamp -> new WatchRecord.Changes(
                                    changes.stream()
                                            .map(RecordedWatchesTest::recorded)
                                            .toList(),
                                    stamp));
                case WatchEvent.Reset(Version start) -> note(start, WatchRecord.Reset::new);
                case WatchEvent.Gap(Version end) -> note(end, WatchRecord.Gap::new);
                case WatchEvent.Ended ended -> throw new AssertionError(ended.cause());
            }
        }

        private void note(Version version, Function<Stamp, WatchRecord.Event> event) {
            record.events().add(event.apply(stamp(version)));
            through = version;
        }
    }
}
