package io.twinlog.faults.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Columns;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.measure.FaultyDisks;
import io.twinlog.protocol.ColumnType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DiskAgentTest {
    @Test
    void aRealNodesCommitWaitsForItsSlowDisk(@TempDir Path folder) throws IOException {
        Path faultFile = folder.resolve("faults");
        NodeSpec node = NodeSpec.onLoopback(1)
                .getFirst()
                .withJvmFlags(List.of(FaultyDisks.find().jvmFlag(faultFile)));
        try (LocalCluster cluster = LocalCluster.up(folder, List.of(node));
                Twinlog db = Twinlog.options(cluster.seatAddresses())
                        .timeout(Duration.ofMinutes(1))
                        .connect()) {
            db.tables().create(TableBuilder.diskTable("t").key("k", ColumnType.STRING));
            Files.writeString(faultFile, "hang");
            Steps put = new Steps();
            put.put("t", Columns.with("k", "a"));
            var commit = db.runAsync(put);
            assertThat(Waiting.until(commit::isDone, Duration.ofMillis(500))).isFalse();
            Files.delete(faultFile);
            commit.join();
        }
    }
}
