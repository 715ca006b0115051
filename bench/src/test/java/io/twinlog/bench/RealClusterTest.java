package io.twinlog.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.bench.claim.Claims;
import io.twinlog.bench.claim.TwinlogClaims;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.Names;
import io.twinlog.bench.load.Workload;
import io.twinlog.bench.trial.Recoveries;
import io.twinlog.bench.trial.Trial;
import io.twinlog.bench.wave.Wave;
import io.twinlog.bench.wave.WaveOptions;
import io.twinlog.client.Columns;
import io.twinlog.client.Options;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.protocol.ColumnType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small wave against nodes that are real processes. */
@Timeout(300)
class RealClusterTest {
    private static final int RATE = 500;

    @TempDir
    Path folder;

    private final WaveOptions options = new WaveOptions();
    private final RunOptions run = new RunOptions();

    RealClusterTest() {
        options.devices = 500;
        options.users = 100;
        options.brokers = 3;
        options.diskRate = 30;
        options.queues = 10;
        run.rate = RATE;
        run.warmupSeconds = 0;
    }

    private static Supplier<Options> clientOf(LocalCluster cluster) {
        return () -> Twinlog.options(cluster.seatAddresses());
    }

    private static Figures runBriefly(Workload workload) {
        return workload.driver().run(RATE, Duration.ofSeconds(1), _ -> {});
    }

    private static void assertClean(Workload workload, Figures figures) {
        workload.verify();
        assertThat(workload.wrongAnswers().examples()).isEmpty();
        assertThat(workload.driver().failures().examples()).isEmpty();
        assertThat(figures.committed()).isGreaterThan(RATE / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 9})
    void theWaveRidesOutAFailoverAndAReset(int nodes) {
        try (LocalCluster cluster = LocalCluster.up(folder, nodes);
                Trial trial = new Trial(cluster, run, options, _ -> {})) {
            Wave wave = trial.wave();
            long epoch = wave.epoch();
            assertClean(wave, Recoveries.killLockManager(trial));
            assertThat(wave.epoch()).isEqualTo(epoch);

            cluster.start();
            cluster.awaitReady();
            assertClean(wave, Recoveries.reset(trial));
            assertThat(wave.epoch()).isGreaterThan(epoch);
        }
    }

    @Test
    void oneNodeRunsEveryFormOfTheBenchmarksInTurn() {
        try (LocalCluster cluster = LocalCluster.up(folder, 1)) {
            options.expiringRate = 50;
            options.expiringMs = 300;
            options.readRate = 50;
            options.freshIds = true;
            options.driftSeconds = 1;
            options.fillerGb = 0.001;
            for (WaveOptions.Admissions admissions : WaveOptions.Admissions.values()) {
                options.admissions = admissions;
                options.httpAddresses = admissions == WaveOptions.Admissions.HTTP ? cluster.httpAddresses() : List.of();
                try (Wave wave = Wave.load(clientOf(cluster), options, _ -> {})) {
                    assertClean(wave, runBriefly(wave));
                }
            }
            try (Claims claims = Claims.load(options, new TwinlogClaims(clientOf(cluster), options), _ -> {})) {
                assertClean(claims, runBriefly(claims));
            }
        }
    }

    @Test
    void aDeadBrokersDevicesComeBackAndItsRowsGo() {
        options.leaseMs = 3000;
        try (LocalCluster cluster = LocalCluster.up(folder, 1);
                Wave wave = Wave.load(clientOf(cluster), options, _ -> {});
                Twinlog db = clientOf(cluster).get().connect()) {
            runBriefly(wave);
            wave.killBroker(1);
            assertClean(wave, runBriefly(wave));
            assertThat(db.reads().list(Scan.of("wave_clients")).map(row -> row.getLong("broker")))
                    .hasSizeGreaterThan(options.devices * 4 / 5)
                    .doesNotContain(1L);
        }
    }

    @Test
    void theFinalCheckMissesNoRowOfAnyTable() {
        List<String> tables =
                List.of("users", "permissions", "queues", "clients", "connections", "subscriptions", "queue_owners");
        try (LocalCluster cluster = LocalCluster.up(folder, 1);
                Wave wave = Wave.load(clientOf(cluster), options, _ -> {});
                Twinlog db = clientOf(cluster).get().connect()) {
            assertClean(wave, runBriefly(wave));
            for (String table : tables) {
                Row row = db.reads().list(Scan.of("wave_" + table)).findFirst().orElseThrow();
                db.delete("wave_" + table, row.key());
            }
            wave.verify();
            assertThat(wave.wrongAnswers().count()).isEqualTo(tables.size());
        }
    }

    @Test
    void aLookUpThatMissesAChangeAndARowThatGoesEarlyAreWrong() {
        options.users = 1;
        options.readRate = 50;
        options.expiringRate = 50;
        options.expiringMs = 60_000;
        try (LocalCluster cluster = LocalCluster.up(folder, 1);
                Wave wave = Wave.load(clientOf(cluster), options, _ -> {});
                Twinlog db = clientOf(cluster).get().connect()) {
            assertThat(runBriefly(wave).besides()).containsKeys("disk", "read", "expiring");
            wave.driver().settle(_ -> {});
            assertThat(wave.wrongAnswers().examples()).isEmpty();
            options.diskRate = 0;

            options.readRate = 0;
            db.reads().list(Scan.of("wave_tickets")).forEach(row -> db.delete("wave_tickets", row.key()));
            runBriefly(wave);
            long early = wave.wrongAnswers().count();
            assertThat(early).isPositive();

            options.readRate = 50;
            options.expiringRate = 0;
            Steps rollBack = new Steps();
            rollBack.update("wave_users", Columns.with("name", Names.name(0)).and("revision", -1));
            db.run(rollBack);
            runBriefly(wave);
            assertThat(wave.wrongAnswers().count()).isEqualTo(early + 50);
        }
    }

    @Test
    void aTableOfTheSameNameThatIsNotTheBenchmarksIsLeftAlone() {
        try (LocalCluster cluster = LocalCluster.up(folder, 1);
                Twinlog db = clientOf(cluster).get().connect()) {
            db.tables().create(TableBuilder.diskTable("wave_users").key("id", ColumnType.INT64));
            assertThatThrownBy(() -> Wave.load(clientOf(cluster), options, _ -> {}))
                    .hasMessageContaining("--table-prefix");
            assertThat(db.tables().schema().tables()).hasSize(1);
        }
    }
}
