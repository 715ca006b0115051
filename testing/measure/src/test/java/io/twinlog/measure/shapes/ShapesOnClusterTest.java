package io.twinlog.measure.shapes;

import static io.twinlog.client.Columns.with;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.bench.RunOptions;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.trial.Usage;
import io.twinlog.client.Options;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.measure.shapes.Shape.DiskRead;
import io.twinlog.measure.shapes.Shape.Operation;
import io.twinlog.protocol.TableDefinition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Small shapes against a node that is a real process. */
@Timeout(300)
class ShapesOnClusterTest {
    private static LocalCluster cluster;

    private final LoadOptions options = new LoadOptions();

    ShapesOnClusterTest() {
        options.devices = 100;
        options.users = 5;
        options.brokers = 3;
        options.threads = 2;
    }

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, 1);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static Options client() {
        return Twinlog.options(cluster.seatAddresses());
    }

    private ShapeWorkload loadEverything(DiskRead read) {
        Shape shape = new Shape();
        List.of(Operation.values()).forEach(operation -> shape.weights.put(operation, 10));
        shape.diskRead = read;
        shape.accountsRead = 4;
        shape.burstHeight = 3;
        shape.ordered = read.ordinal() % 2 == 0;
        shape.orderedChildren = read.ordinal() > 2;
        shape.sharedKeyBytes = 8;
        shape.mostFillerBytes = 500;
        shape.indexGroups = 3;
        shape.uniqueIndex = true;
        shape.linked = true;
        shape.leased = true;
        shape.hotShare = 0.5;
        shape.countingShare = 0.5;
        shape.counters = 2;
        shape.mixedRate = 20;
        shape.leaseEndRate = 10;
        ShapeWorkload workload = ShapeWorkload.load(ShapesOnClusterTest::client, shape, options, _ -> {});
        runBriefly(workload);
        return workload;
    }

    private static void runBriefly(ShapeWorkload workload) {
        workload.driver().run(3000, Duration.ofMillis(400), _ -> {});
    }

    @ParameterizedTest
    @EnumSource
    void everyKindOfStepIsAnsweredRightly(DiskRead read) {
        try (ShapeWorkload workload = loadEverything(read)) {
            workload.verify();
            assertThat(workload.wrongAnswers().examples()).isEmpty();
            assertThat(workload.driver().failures().examples()).isEmpty();
        }
    }

    @Test
    void theFinalCheckMissesNoRowOfAnyTableOrIndex() {
        try (ShapeWorkload workload = loadEverything(DiskRead.NONE)) {
            ShapeTables tables = workload.tables;
            List<TableDefinition> written =
                    List.of(tables.items, tables.links, tables.children, tables.counters, tables.events);
            for (TableDefinition table : written) {
                workload.operator()
                        .delete(table.name(), rowsOf(workload, table).getFirst().key());
            }
            workload.verify();
            assertThat(workload.wrongAnswers().count()).isEqualTo(written.size() + 2);
        }
    }

    @Test
    void anAnswerWithADamagedColumnIsWrong() {
        try (ShapeWorkload workload = loadEverything(DiskRead.NONE)) {
            Steps damage = new Steps();
            rowsOf(workload, workload.tables.items)
                    .forEach(row -> damage.update(
                            workload.tables.items.name(), row.key().and("filler", new byte[64])));
            workload.operator().run(damage);
            runBriefly(workload);
            assertThat(workload.wrongAnswers().count()).isPositive();
        }
    }

    @Test
    void anAnswerWithAnotherPlanIsWrong() {
        try (ShapeWorkload workload = loadEverything(DiskRead.DEPENDENT)) {
            workload.operator()
                    .put(
                            workload.tables.plans.name(),
                            with("plan", ItemRows.planOf(0)).and("quota", 1));
            runBriefly(workload);
            assertThat(workload.wrongAnswers().count()).isPositive();
        }
    }

    private static List<Row> rowsOf(ShapeWorkload workload, TableDefinition table) {
        return workload.operator().reads().list(Scan.of(table.name())).toList();
    }

    @Test
    void aSeriesComparesEachShapeWithItsBaseAndLeavesNoTable() {
        ShapeOptions shapes = new ShapeOptions();
        shapes.names = List.of("index");
        shapes.draws = 1;
        options.seed = 5;
        RunOptions run = new RunOptions();
        run.rate = 500;
        run.seconds = 1;
        run.warmupSeconds = 0;

        ShapeResults results = new ShapeSeries(shapes, run, options)
                .run(ShapesOnClusterTest::client, () -> Usage.cpuSeconds(cluster.handles()), _ -> {});

        JsonNode json = results.toJson().path("shapes");
        assertThat(json.fieldNames()).toIterable().containsExactly("plain", "index", "seed-5");
        assertThat(json.at("/index/base").asText()).isEqualTo("plain");
        assertThat(json.at("/index/ratio").asDouble()).isPositive();
        assertThat(results.exitCode()).isZero();
        try (Twinlog db = client().connect()) {
            assertThat(db.tables().schema().tables()).isEmpty();
        }
    }
}
