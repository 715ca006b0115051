package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Terms;
import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.client.internal.Holdings;
import io.twinlog.client.port.Driver;
import io.twinlog.ports.Access;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.ReplacedRows;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.wire.ChangePageCodec;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.simulation.SimulatedNode;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that cost their caller little, and could cost a node many times as much. */
class AmplifiersTest extends EngineScenario {
    private static final long MEGABYTE = 1 << 20;

    @Test
    void aReplicaIsSentTheRowsOfManyScansAFewAtATime() {
        create(diskTable("files").key("folder", INT64).key("name", INT64).column("data", BYTES));
        for (int i = 0; i < 24; i++) {
            Columns row = with("folder", i / 2).and("name", i).and("data", new byte[1_000_000]);
            run(steps -> steps.put("files", row).quiet());
        }
        SimulatedNode replica = cluster.addReplica();
        replica.start();
        cluster.awaitReady(List.of(replica));
        cluster.runFor(SECOND);
        var read = on(replica)
                .reads()
                .runAsync(
                        steps(steps -> many(
                                        12,
                                        folder -> steps.scan(Scan.of("files").prefix(with("folder", folder)))
                                                .quiet()))
                                .prepare(),
                        Arguments.none());
        assertThat(mostAllocatedAtOnce(read::isDone)).isLessThan(32 * MEGABYTE);
        await(read);
    }

    /** Runs until the condition holds, and returns the most that one event of the simulation allocated. */
    private long mostAllocatedAtOnce(BooleanSupplier until) {
        long[] lastAndMost = {HeapTest.allocatedBytes(), 0};
        BooleanSupplier noting = () -> {
            long now = HeapTest.allocatedBytes();
            lastAndMost[1] = Math.max(lastAndMost[1], now - lastAndMost[0]);
            lastAndMost[0] = now;
            return until.getAsBoolean();
        };
        assertThat(cluster.world().runUntil(noting, 60 * SECOND)).isTrue();
        return lastAndMost[1];
    }

    /** Its listeners run only when they are taken from the queue. */
    private Twinlog connectWithBusy(Queue<Runnable> listeners) {
        Driver busy = (Driver) Proxy.newProxyInstance(
                Driver.class.getClassLoader(),
                new Class<?>[] {Driver.class},
                (_, method, arguments) -> method.getName().equals("offload")
                        ? listeners.add((Runnable) arguments[0])
                        : method.invoke(process(), arguments));
        return Twinlog.options(List.of(follower().seat().address())).connect(busy);
    }

    @Test
    void pagesOfTheChangeLogPayForTheirFormerDefinitions() {
        List<String> tables = many(50, number -> "t" + number);
        tables.forEach(this::createWide);
        Version before = await(increment(db, "a", DISK)).version();
        for (String table : tables) {
            await(increment(db, "a", table));
            await(db.tables().changeAsync(table, TableChange.NONE.add("more", INT64, Value.NULL)));
            await(increment(db, "a", table));
        }
        Twinlog client = connectWithBusy(new ArrayDeque<>());

        long kept = HeapTest.keptBy(() -> {
            many(80, _ -> await(client.watchAsync(tables, before, _ -> {})));
            cluster.runFor(2 * SECOND);
        });

        assertThat(kept).isLessThan(100 * MEGABYTE);
    }

    @Test
    void aPageHidesManyDroppedColumnsAtTheCostOfOne() {
        createWide("wide");
        Version before = await(increment(db, "a", DISK)).version();
        for (int i = 0; i < 50; i++) {
            await(increment(db, "a", "wide"));
            TableChange drops = TableChange.NONE;
            for (int column = 5 * i; column < 5 * i + 5; column++) {
                drops = drops.drop("c" + column);
            }
            await(db.tables().changeAsync("wide", drops));
        }
        Version now = await(increment(db, "a", "wide")).version();
        cluster.runFor(SECOND);
        RawSession reader = new RawSession(cluster, follower());
        Request.Call read = reader.call(
                1000, new Command.ReadChanges(List.of("wide"), List.of(), before, now, HistoryPosition.UNKNOWN));

        assertThat(HeapTest.allocatedBy(() -> reader.ask(read))).isLessThan(100 * MEGABYTE);
        assertThat(ChangePageCodec.decode(
                                reader.all(Reply.Done.class).getFirst().result())
                        .runs())
                .hasSizeGreaterThan(30);
    }

    private void createWide(String name) {
        TableBuilder table = counters(diskTable(name));
        many(250, number -> table.column("c" + number, INT64));
        create(table);
    }

    @Test
    void busyListenersOfTheChangeLogHoldNoMoreThanTheirQuotaAndMissNothing() {
        Queue<Runnable> listeners = new ArrayDeque<>();
        Twinlog client = connectWithBusy(listeners);
        AtomicInteger heard = new AtomicInteger();
        List<Watch> watches = many(
                40,
                _ -> await(client.watchAsync(List.of(DISK), null, event -> {
                    heard.addAndGet(((WatchEvent.Changes) event).changes().size());
                })));
        long kept = HeapTest.keptBy(() -> {
            run(steps -> many(
                    8,
                    number -> steps.put(DISK, id(numbered(number)).and("data", new byte[1_000_000]))
                            .quiet()));
            cluster.runFor(3 * SECOND);
        });
        assertThat(kept).isLessThan(200 * MEGABYTE);
        assertThat(watches).allMatch(Watch::isPaused);
        List.copyOf(listeners).forEach(_ -> listeners.remove().run());
        assertThat(heard.get()).as("megabytes that waited for listeners").isBetween(1, 64);
        cluster.await("every change", () -> {
            while (!listeners.isEmpty()) {
                listeners.remove().run();
            }
            return heard.get() == 40 * 8;
        });
    }

    @Test
    void watchesOfReplacedRowsByManyColumnsShareEachChange() {
        TableBuilder table = memoryTable("wide").key("id", STRING).column("data", BYTES);
        Columns row = id("a").and("data", new byte[1_000_000]);
        for (int i = 0; i < 250; i++) {
            table.column("c" + i, STRING);
            row = row.and("c" + i, "x");
        }
        create(table);
        Steps put = new Steps();
        put.put("wide", row).quiet();
        await(db.runAsync(put));
        RawSession reader = new RawSession(cluster, follower());
        for (int i = 0; i < 250; i++) {
            Command watch = new Command.Watch("wide", new ReplacedRows("c" + i, "x").toPrefix(), null);
            assertThat(reader.ask(reader.call(1000, watch))).isInstanceOf(Reply.Done.class);
        }
        reader.setDeaf(true);
        var _ = db.runAsync(put);
        assertThat(HeapTest.allocatedBy(() -> cluster.runFor(SECOND))).isLessThan(150 * MEGABYTE);
    }

    @Test
    void aFrameOfConfirmationsCostsAsMuchAsItsLast() {
        List<RawSession> sessions = many(40, _ -> new RawSession(cluster, manager()));
        sessions.forEach(session -> session.send(Collections.nCopies(21_000, new Request.Confirm(0, new long[0]))));
        assertThat(chargedOnArrival(manager())).isLessThan(16 * MEGABYTE);
    }

    @Test
    void renewalsGoOutOfTurnOnlyWhileThereIsRoom() {
        List<RawSession> sessions = many(100, number -> new RawSession(cluster, manager()).attach(number + 1));
        Command renewal = new Command.RenewLease(new LeaseId(new Version(1, 1)));
        FrameWriter writer = new FrameWriter();
        Collections.nCopies(5000, sessions.getFirst().call(1, renewal)).forEach(writer::add);
        byte[] frame = writer.finish().toByteArray();
        sessions.forEach(session -> session.sendBytes(Arrays.copyOf(frame, frame.length - 1)));
        cluster.runFor(SECOND / 100);
        sessions.forEach(session -> session.sendBytes(new byte[] {frame[frame.length - 1]}));
        assertThat(chargedOnArrival(manager())).isLessThan(48 * MEGABYTE);
    }

    /** What callers hold once their bytes have been read, and before the loop has taken any request. */
    private long chargedOnArrival(SimulatedNode node) {
        List<Long> charged = new ArrayList<>();
        node.life().task().deliver(() -> charged.add(status(node).callerBytes()));
        cluster.await("the frames", () -> !charged.isEmpty());
        return charged.getFirst();
    }

    @ParameterizedTest
    @ValueSource(ints = {256, 30_000})
    void waitingReadsOfTheChangeLogArePaidForAsTheyAreDecoded(int values) {
        Command read = new Command.ReadChanges(
                List.of(DISK),
                Collections.nCopies(values, Value.of("x")),
                new Version(1, 1),
                new Version(1, 1_000_000_000),
                HistoryPosition.UNKNOWN);
        RawSession reader = new RawSession(cluster, follower());
        cluster.await("a change log", () -> follower().node().disk().changeLog().hasBegun());
        long kept = HeapTest.keptBy(() -> {
            reader.send(many(256_000 / values, _ -> reader.call(10_000, read)));
            cluster.runFor(SECOND / 10);
        });
        assertThat(kept).isLessThan(status(follower()).callerBytes() + 2 * MEGABYTE);
    }

    @Test
    void clientsThatShareTheirHoldingsKeepOneSchema() {
        long withTwoTables = bytesOfAClient();
        many(400, number -> counters(memoryTable("t" + number))).forEach(this::create);

        assertThat(bytesOfAClient()).isLessThan(withTwoTables + 50_000);
    }

    private long bytesOfAClient() {
        Holdings shared = Holdings.ofOneClient();
        List<Twinlog> clients = new ArrayList<>();
        long kept = HeapTest.keptBy(() -> {
            for (int i = 0; i < 200; i++) {
                clients.add(
                        Twinlog.options(List.of(follower().seat().address())).connect(process(), shared));
                await(increment(clients.getLast(), "a", MEMORY));
            }
        });
        clients.forEach(Twinlog::close);
        cluster.runFor(SECOND);
        return kept / clients.size();
    }

    @Test
    void aBurstOfQuestionsAboutManyTablesGetsOnlyItsShareOfTheLoop() {
        List<String> names = Collections.nCopies(1024, MEMORY);
        Command question = new Command.ReadPastTables(await(db.reads().versionAsync()), List.of(), names);
        RawSession greedy = RawSession.onWorker(cluster, manager(), 0, Access.unchecked("greedy"));
        RawSession modest = RawSession.onWorker(cluster, manager(), 0, Access.unchecked("modest"));
        greedy.send(many(300, _ -> greedy.call(1000, question)));
        cluster.runFor(SECOND / 1000);

        assertThat(modest.ask(modest.call(1000, question))).isInstanceOf(Reply.Done.class);
        cluster.runFor(SECOND);
        assertThat(greedy.all(Reply.Done.class).size()).isBetween(1, 50);
        assertThat(greedy.all(Reply.Failed.class)).allMatch(failed -> failed.code() == ErrorCode.OVERLOADED);
        assertThat(greedy.ask(greedy.call(1000, question))).isInstanceOf(Reply.Done.class);
    }

    @Test
    void aCountPaysForEachTermOfItsFilter() {
        load(20_000, (steps, number) -> steps.put(MEMORY, row(numbered(number), number)));
        await(db.runAsync(countOfFirst(550)));
        assertFails(db.runAsync(countOfFirst(1000)), ErrorCode.TOO_LARGE, "conditions tested");
    }

    private static Steps countOfFirst(int numbers) {
        Condition listed = new Condition.Any(many(
                numbers,
                number -> new Condition.Compare(
                        new Expression.RowColumn("count"), Condition.Relation.EQ, Terms.value(number))));
        return steps(steps -> steps.count(Scan.of(MEMORY).where(listed)));
    }
}
