package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ClusterSettings.Sizes;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.ChangeRetention;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.Coverage;
import io.twinlog.simulation.checks.Agreement;
import io.twinlog.simulation.world.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A wiped node's sources die one after another, while the rows that it has fetched go on changing. */
class ResumedDiskCopyTest {
    private static final int ROWS = 2000;

    /** The tables take ten seconds to fetch. */
    private static final Sizes SLOW_COPY = new Sizes(1 << 20, 1 << 13, 1 << 20, 1 << 16, 1 << 16, 130_000);

    /** The rows' own changes would double that time. This log is cut all through the copy. */
    private static final ChangeRetention SHORT_CHANGE_LOG = new ChangeRetention(Duration.ofHours(1), 16_000);

    private final List<String> tables = new ArrayList<>(List.of("dropped", "second", "third"));
    private final List<String> sources = new ArrayList<>();
    private SimulatedCluster cluster;
    private Twinlog db;
    private Random random;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 2", "4, 2", "5, 3", "6, 3"})
    void theCopyGoesOnWhereItWas(long seed, int deaths) {
        start(seed, deaths, SHORT_CHANGE_LOG);
        beginCopy();
        changeRowsFor(5 * SECOND);
        cluster.await(db.tables().dropAsync(tables.removeFirst()));
        List<SimulatedNode> dead = new ArrayList<>();
        for (int death = 0; death < deaths; death++) {
            SimulatedNode source = cluster.node(sources.getLast());
            source.kill();
            changeRowsFor(2 * SECOND);
            dead.add(source);
        }
        changeRowsFor(6 * SECOND);
        checkResumed(dead);
    }

    /** The change log takes over ten seconds more. Segments that the joiner has are then cut, and lose a table. */
    @ParameterizedTest
    @CsvSource({"7, 1", "8, 2", "9, 3"})
    void soItDoesInTheChangeLog(long seed, int deaths) {
        start(seed, deaths, new ChangeRetention(Duration.ofHours(1), 1_400_000));
        beginCopy();
        cluster.runFor(18 * SECOND);
        cluster.await(db.tables().dropAsync(tables.remove(1)));
        cluster.await(db.runAsync(rowsOf(tables.getFirst(), ROWS, 500)));
        List<SimulatedNode> dead = new ArrayList<>();
        for (int death = 0; death < deaths; death++) {
            dead.add(cluster.node(sources.getLast()));
            dead.getLast().kill();
            cluster.runFor(SECOND);
        }
        cluster.runFor(5 * SECOND);
        checkResumed(dead);
    }

    private void beginCopy() {
        changeRowsFor(2 * SECOND);
        cluster.awaitReady(cluster.nodes());
        SimulatedNode joiner =
                cluster.nodesExcept(List.of(cluster.awaitLeader())).getFirst();
        joiner.kill();
        joiner.disks().forEach(Disk::wipe);
        cluster.world().trace().listen((node, line) -> {
            if (line.startsWith("Sending the disk tables")) {
                sources.add(node);
            }
        });
        joiner.start();
        for (int tries = 0; sources.isEmpty(); tries++) {
            assertThat(tries).as("commits before the copy begins").isLessThan(1000);
            changeRowsFor(MILLISECOND);
        }
    }

    private void checkResumed(List<SimulatedNode> dead) {
        assertThat(cluster.world().trace().count(Coverage.DISK_COPY_RESUMED))
                .as("from %s", sources)
                .isOne();
        dead.forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());
        assertThat(cluster.verify().flawless()).isTrue();
        Agreement.checkAtRest(cluster, cluster.nodes());
    }

    private void start(long seed, int deaths, ChangeRetention retention) {
        random = new Random(seed);
        cluster = SimulatedCluster.start(
                seed,
                3 + 2 * deaths,
                node -> new NodeSettings(node.with(SLOW_COPY), EngineSettings.DEFAULT.with(retention)));
        cluster.setDisks(MILLISECOND, 1 << 13);
        db = cluster.connect();
        for (String table : tables) {
            cluster.await(db.tables()
                    .createAsync(TableBuilder.diskTable(table)
                            .key("id", INT64)
                            .column("text", STRING)
                            .build()));
            for (long from = 0; from < ROWS; from += 100) {
                cluster.await(db.runAsync(rowsOf(table, from, 100)));
            }
        }
    }

    private static Steps rowsOf(String table, long from, int count) {
        Steps steps = new Steps();
        for (long id = from; id < from + count; id++) {
            steps.put(table, with("id", 2 * id).and("text", "x".repeat(200)));
        }
        return steps;
    }

    private void changeRowsFor(long nanos) {
        for (long end = cluster.world().now() + nanos; cluster.world().now() < end; ) {
            Steps steps = new Steps();
            String table = tables.get(random.nextInt(tables.size()));
            steps.put(table, with("id", random.nextLong(2 * ROWS)).and("text", "y" + random.nextInt()))
                    .quiet();
            steps.delete(table, with("id", random.nextLong(2 * ROWS))).quiet();
            cluster.await(db.runAsync(steps));
            cluster.runFor(5 * MILLISECOND);
        }
    }
}
