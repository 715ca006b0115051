package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.PATIENCE;
import static io.twinlog.cli.operate.Fixtures.connect;
import static io.twinlog.cli.operate.Fixtures.createTables;
import static io.twinlog.cli.operate.Fixtures.keys;
import static io.twinlog.cli.operate.Fixtures.row;
import static io.twinlog.cli.operate.Fixtures.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cli.RestoreCommand;
import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.FreePorts;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.IndexDefinition;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every version must open the data folder and the backup of each earlier format. A sample is never made again. For a
 * new format, add one with {@code -Dtwinlog.newSample=format-2.zip}.
 */
@Timeout(300)
class OldFormatsTest {
    private static final Path SAMPLES = Path.of("src/test/formats");
    /** A data folder knows its seat's address, so the samples need this very port. */
    private static final int SEAT_PORT = 9740;

    @TempDir
    Path folder;

    static List<Path> samples() throws IOException {
        try (Stream<Path> files = Files.list(SAMPLES)) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("samples")
    void opensTheFolderOfANodeThatWasKilled(Path sample) throws IOException {
        try (LocalCluster cluster = sampleCluster();
                FileSystem zip = FileSystems.newFileSystem(sample)) {
            copy(zip.getPath("data"), cluster.dataFolder("n1"));
            startAndCheck(cluster, List.of("ada", "cy", "dee"));
        }
    }

    @ParameterizedTest
    @MethodSource("samples")
    void restoresTheBackup(Path sample) throws IOException {
        try (LocalCluster cluster = LocalCluster.create(folder, NodeSpec.onLoopback(1));
                FileSystem zip = FileSystems.newFileSystem(sample)) {
            Path backup = Files.copy(zip.getPath("backup"), folder.resolve("backup"));
            run(new RestoreCommand(), "--from " + backup + " --data " + cluster.dataFolder("n1"));
            startAndCheck(cluster, List.of("ada", "bo", "cy"));
        }
    }

    private static void startAndCheck(LocalCluster cluster, List<String> users) {
        cluster.start();
        cluster.awaitReady();
        try (Twinlog db = connect(cluster)) {
            assertThat(keys(db, "users")).isEqualTo(users);
            assertThat(keys(db, "clients")).isEmpty();
            Scan byValue = Scan.of("users").index("by_value").prefix(Columns.with("v", "value of cy"));
            assertThat(db.reads().list(byValue).map(row -> row.getString("k"))).containsExactly("cy");
            Row typed =
                    db.get("types", Columns.with("int", -7).and("text", "a\0é")).orElseThrow();
            assertThat(typed.getBytes("bytes")).containsExactly(0, -1);
            assertThat(typed.getDouble("double")).isEqualTo(0.5);
            assertThat(typed.getBoolean("bool")).isTrue();
            assertThat(db.put("users", row("ada"))).isPresent();
            assertThat(db.epoch()).isGreaterThan(1);
        }
    }

    /** The backup flushes the table store, so the writes after it are only in the disk log. */
    @Test
    @EnabledIfSystemProperty(named = "twinlog.newSample", matches = ".+")
    void makeSample() throws IOException {
        Path sample = SAMPLES.resolve(System.getProperty("twinlog.newSample"));
        assertThat(sample).doesNotExist();
        try (LocalCluster cluster = sampleCluster();
                Twinlog db = connect(cluster);
                FileSystem zip = FileSystems.newFileSystem(sample, Map.of("create", "true"))) {
            cluster.start();
            fill(db);
            run(new BackupCommand(), "--connect " + cluster.node("n1").seat() + " --to " + folder.resolve("backup"));
            db.delete("users", Columns.with("k", "bo"));
            putMixed(db, "dee");
            cluster.kill();
            Files.copy(folder.resolve("backup"), zip.getPath("backup"));
            copy(cluster.dataFolder("n1"), zip.getPath("data"));
        }
    }

    private static void fill(Twinlog db) {
        createTables(db);
        db.tables().createIndex("users", new IndexDefinition("by_value", List.of("v"), true));
        db.tables()
                .create(TableBuilder.diskTable("types")
                        .key("int", ColumnType.INT64)
                        .key("text", ColumnType.STRING)
                        .column("bytes", ColumnType.BYTES)
                        .column("double", ColumnType.DOUBLE)
                        .column("bool", ColumnType.BOOL));
        db.put(
                "types",
                Columns.with("int", -7)
                        .and("text", "a\0é")
                        .and("bytes", new byte[] {0, -1})
                        .and("double", 0.5)
                        .and("bool", true));
        List.of("ada", "bo", "cy").forEach(user -> putMixed(db, user));
    }

    private static void putMixed(Twinlog db, String key) {
        Steps steps = new Steps();
        steps.put("users", row(key));
        steps.put("clients", row(key));
        db.run(steps);
    }

    private LocalCluster sampleCluster() {
        assertThat(Waiting.until(() -> FreePorts.isFree(SEAT_PORT), PATIENCE))
                .as("port %d is free", SEAT_PORT)
                .isTrue();
        NodeSpec node = NodeSpec.of("n1", "r1", "127.0.0.1:" + SEAT_PORT, "127.0.0.1:" + FreePorts.find(1));
        return LocalCluster.create(folder, List.of(node));
    }

    /** Leaves out RocksDB's diagnostics, which name the machine that wrote them. */
    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Path target = to.resolve(from.relativize(path).toString());
                if (Files.isDirectory(path)) {
                    Files.createDirectories(target);
                } else if (!path.getFileName().toString().startsWith("LOG")) {
                    Files.copy(path, target);
                }
            }
        }
    }
}
