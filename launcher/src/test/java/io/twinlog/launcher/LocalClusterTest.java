package io.twinlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @TempDir
    Path folder;

    @Test
    void aLaterProgramControlsTheNodesThroughTheFolder() {
        try (LocalCluster first = LocalCluster.up(folder, 3)) {
            LocalCluster later = LocalCluster.open(folder);
            assertThat(later.handles()).hasSize(3).isEqualTo(first.handles());

            later.pause("r2");
            assertThat(later.isReady("n2")).isFalse();
            later.resume("n2");
            later.awaitReady();

            later.wipe("n3");
            assertThat(first.handle("n3")).isEmpty();
            assertThat(later.dataFolder("n3")).doesNotExist();
            later.start();
            later.awaitReady();

            later.stop("n1");
            assertThat(first.handles()).hasSize(2);
        }
    }

    /** The stand-in for a node is like one on a busy machine: it has no command line for its last seconds. */
    @Test
    void stopReturnsOnlyOnceEveryProgramSeesThatTheNodeHasEnded() {
        String slowToEnd = "trap 'exec sleep 3' TERM; touch \"$0\"; while sleep 0.1; do :; done";
        Path started = folder.resolve("started");
        NodeSpec node =
                NodeSpec.onLoopback(1).getFirst().withPrefix(List.of("sh", "-c", slowToEnd, started.toString()));
        try (LocalCluster first = LocalCluster.create(folder, List.of(node))) {
            first.start();
            assertThat(Waiting.until(() -> Files.exists(started), Duration.ofMinutes(1)))
                    .isTrue();
            LocalCluster.open(folder).stop();
            assertThat(first.handles()).isEmpty();
        }
    }

    @Test
    void aPidThatNowBelongsToAnotherProcessIsLeftAlone() throws IOException {
        Process other = new ProcessBuilder("sleep", "60").start();
        try (LocalCluster cluster = LocalCluster.create(folder, NodeSpec.onLoopback(1))) {
            Files.writeString(Files.createDirectories(folder.resolve("n1")).resolve("pid"), Long.toString(other.pid()));
            cluster.kill();
            assertThat(other.isAlive()).isTrue();
        } finally {
            other.destroy();
        }
    }

    @Test
    void aNodeThatWillNotStartIsReportedWithItsOwnWords() {
        List<NodeSpec> nodes = List.of(NodeSpec.onLoopback(1).getFirst().withFlags(List.of("--no-such-flag")));
        assertThatThrownBy(() -> LocalCluster.up(folder, nodes))
                .hasMessageContaining("n1 is not running")
                .hasMessageContaining("--no-such-flag");
    }
}
