package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.twinlog.client.Columns;
import io.twinlog.client.Page;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.node.replica.EngineStatus;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A cluster of three with one client and two tables of counters, and the verbs that the scenarios share. */
abstract class EngineScenario {
    static final String MEMORY = "in_memory";
    static final String DISK = "on_disk";
    static final long FOR_EVER = 3600 * SECOND;

    SimulatedCluster cluster;
    Twinlog db;

    @BeforeEach
    void start() {
        startWith(3, FeatureLevel.HIGHEST);
    }

    void restartWith(int seats, int level) {
        cluster.close();
        startWith(seats, level);
    }

    private void startWith(int seats, int level) {
        cluster = SimulatedCluster.start(
                Long.getLong("seed", 1),
                seats,
                settings -> new NodeSettings(settings.withHighestLevel(level), settings()));
        db = cluster.connect();
        create(counters(memoryTable(MEMORY)));
        create(counters(diskTable(DISK)));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    EngineSettings settings() {
        return EngineSettings.DEFAULT;
    }

    static TableBuilder counters(TableBuilder table) {
        return table.key("id", STRING).column("count", INT64).column("data", BYTES);
    }

    static Columns id(String id) {
        return with("id", id);
    }

    static Columns row(String id, long count) {
        return id(id).and("count", count);
    }

    /** Ids whose order as text is that of their numbers. */
    static String numbered(int number) {
        return "k" + (1_000_000 + number);
    }

    static Steps steps(Consumer<Steps> writer) {
        Steps steps = new Steps();
        writer.accept(steps);
        return steps;
    }

    /** Adds one to the counter in each of the tables, in one transaction. */
    static CompletableFuture<Result> increment(Twinlog client, String id, String... tables) {
        return client.runAsync(steps(steps -> {
            for (String table : tables) {
                steps.add(table, id(id), "count", value(1));
            }
        }));
    }

    <T> T await(CompletableFuture<T> call) {
        return cluster.await(call);
    }

    void create(TableBuilder table) {
        await(db.tables().createAsync(table.build()));
    }

    Result run(Consumer<Steps> writer) {
        return await(db.runAsync(steps(writer)));
    }

    /** Writes many rows, a thousand in each transaction. */
    void load(int rows, BiConsumer<Steps, Integer> writer) {
        for (int start = 0; start < rows; start += 1000) {
            IntStream some = IntStream.range(start, Math.min(rows, start + 1000));
            run(steps -> some.forEach(number -> writer.accept(steps, number)));
        }
    }

    /** Zero if there is no such row. */
    long count(String table, String id) {
        return await(db.reads().getAsync(table, id(id)))
                .map(row -> row.getLong("count"))
                .orElse(0L);
    }

    /** Every page of the scan. */
    List<Row> list(Scan scan) {
        Page page = await(db.reads().scanAsync(scan));
        List<Row> rows = new ArrayList<>(page.rows());
        while (page.more()) {
            page = await(db.reads().scanAsync(page.next(scan)));
            rows.addAll(page.rows());
        }
        return rows;
    }

    List<String> ids(Scan scan) {
        return list(scan).stream().map(row -> row.getString("id")).toList();
    }

    void assertFails(CompletableFuture<?> call, ErrorCode code, String... words) {
        TwinlogException error = catchThrowableOfType(TwinlogException.class, () -> await(call));
        assertThat(error).as("a failure with " + code).isNotNull();
        assertThat(error.code()).as(error.getMessage()).isEqualTo(code);
        for (String word : words) {
            assertThat(error.detail()).contains(word);
        }
    }

    void assertWaits(CompletableFuture<?> call) {
        cluster.runFor(200 * MILLISECOND);
        assertThat(call).isNotDone();
    }

    /** A client that shows each refusal instead of trying again. It has found the lock manager. */
    Twinlog connectWithoutRetries() {
        Twinlog client = cluster.connect(options -> options.retryRefusals(false));
        await(client.tables().schemaAsync());
        return client;
    }

    OpenTransaction begin() {
        return begin(db);
    }

    /** Each transaction begun here is younger than the one before. */
    OpenTransaction begin(Twinlog client) {
        cluster.runFor(2 * MILLISECOND);
        return new OpenTransaction(client);
    }

    SimulatedNode manager() {
        return cluster.awaitLeader();
    }

    SimulatedNode follower() {
        return cluster.nodesExcept(List.of(manager())).getFirst();
    }

    static EngineStatus status(SimulatedNode node) {
        return node.node().engine().status();
    }

    /** The view whose reads and watches go to this node. */
    Twinlog on(SimulatedNode node) {
        return db.onNode(node.seat().address());
    }

    /** The process behind {@link #db}. */
    SimulatedClient process() {
        return cluster.clients().getFirst();
    }

    /** Holds back all that the nodes send on the connections that {@link #db} has now. */
    void stallReplies(long nanos) {
        process().openSockets().forEach(socket -> socket.otherEnd().stall(nanos));
    }

    /** Zero ends the hang. */
    void hangFlushes(long nanos) {
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.hang(nanos, false)));
    }

    /** Restarts every node, and waits for the epoch that follows. */
    void reset() {
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
    }

    /** Kills the lock manager, and waits until it is back as one of the nodes. */
    void failOver() {
        SimulatedNode old = manager();
        old.kill();
        cluster.awaitLeader();
        old.start();
        cluster.awaitReady(cluster.nodes());
    }

    void assertNothingIsLocked() {
        assertThat(status(manager()).locks()).isZero();
        assertThat(status(manager()).waiting()).isZero();
    }

    /** Runs until the condition holds, and returns the most by which a figure of the node rose in one pass. */
    long greatestRiseInAPass(SimulatedNode node, Function<EngineStatus, Long> figure, BooleanSupplier until) {
        long[] lastAndGreatest = {figure.apply(status(node)), 0};
        BooleanSupplier noting = () -> {
            long now = figure.apply(status(node));
            lastAndGreatest[1] = Math.max(lastAndGreatest[1], now - lastAndGreatest[0]);
            lastAndGreatest[0] = now;
            return until.getAsBoolean();
        };
        assertThat(cluster.world().runUntil(noting, 60 * SECOND)).isTrue();
        return lastAndGreatest[1];
    }

    static <T> List<T> many(int count, IntFunction<T> maker) {
        return IntStream.range(0, count).mapToObj(maker).toList();
    }

    static CompletableFuture<Void> allOf(List<? extends CompletableFuture<?>> calls) {
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
    }
}
