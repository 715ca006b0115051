package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.PATIENCE;
import static io.twinlog.cli.operate.Fixtures.connect;
import static io.twinlog.cli.operate.Fixtures.createTables;
import static io.twinlog.cli.operate.Fixtures.row;
import static io.twinlog.cli.operate.Fixtures.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twinlog.client.Columns;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@EnabledOnOs(OS.LINUX)
class BadBlockTest {
    @TempDir
    Path folder;

    @Test
    void aNodeWithAnUnreadableBlockIsRebuiltAndItsBackupTurnsElsewhere() throws IOException, InterruptedException {
        Path badFile = folder.resolve("bad");
        List<NodeSpec> nodes = new ArrayList<>(NodeSpec.onLoopback(3));
        nodes.set(0, nodes.getFirst().withPrefix(List.of("env", "LD_PRELOAD=" + compile(), "BAD_BLOCK=" + badFile)));
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), nodes);
                Twinlog db = connect(cluster)) {
            createTables(db);
            db.put("users", row("ada"));
            String seat = cluster.node("n1").seat();
            assertThat(backUp(seat, "first")).contains(seat);

            Path tableFile = Folders.list(cluster.dataFolder("n1").resolve("tables/current")).stream()
                    .filter(file -> file.toString().endsWith(".sst"))
                    .toList()
                    .getLast();
            Files.createLink(badFile, tableFile);
            assertThat(backUp(seat, "second")).doesNotContain(seat);

            assertThat(Waiting.until(() -> !isSameFile(tableFile, badFile) && cluster.isReady("n1"), PATIENCE))
                    .as("n1 is ready without the bad file")
                    .isTrue();
            assertThat(db.onNode(seat).reads().get("users", Columns.with("k", "ada")))
                    .isPresent();
        }
    }

    private String backUp(String seat, String name) {
        return run(new BackupCommand(), "--connect " + seat + " --to " + folder.resolve(name));
    }

    private static boolean isSameFile(Path one, Path other) {
        try {
            return Files.isSameFile(one, other);
        } catch (IOException gone) {
            return false;
        }
    }

    private Path compile() throws IOException, InterruptedException {
        Path compiler = Path.of("/usr/bin/cc");
        assumeTrue(System.getenv("CI") != null || Files.exists(compiler));
        Path library = folder.resolve("bad-block.so");
        Process cc = new ProcessBuilder(
                        compiler.toString(), "-shared", "-fPIC", "-o", library.toString(), "src/test/c/bad-block.c")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        assertThat(cc.waitFor()).isZero();
        return library;
    }
}
