package io.twinlog.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import io.twinlog.node.activity.AuditEntry;
import io.twinlog.node.watches.AuditReads;
import io.twinlog.protocol.Version;
import io.twinlog.server.activity.Audit;
import io.twinlog.server.activity.OrderFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class KeptOrdersTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Test
    void anOrderThatWasGivenWhileNothingCouldCommitOutlastsItsNode(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, 3);
                Twinlog db = Twinlog.options(cluster.seatAddresses())
                        .timeout(PATIENCE)
                        .connect()) {
            Path kept = cluster.dataFolder("n1").resolve(OrderFile.NAME);
            var _ = db.epoch();
            cluster.kill("n2", "n3");
            db.onNode(cluster.node("n1").seat()).admin("close-client", "{\"client\":\"n1.zz\"}");
            assertThat(Waiting.until(() -> Files.exists(kept), PATIENCE)).isTrue();

            cluster.kill("n1");
            cluster.start();
            cluster.awaitReady();

            assertThat(Waiting.until(() -> !Files.exists(kept), PATIENCE)).isTrue();
            assertThat(Waiting.until(() -> actionsIn(db).contains("close client"), PATIENCE))
                    .isTrue();
        }
    }

    private static List<String> actionsIn(Twinlog db) {
        return new Audit(db)
                .read(new AuditReads.Query(Version.ZERO, 0, true, "", "", 100))
                .handle((page, error) -> error != null
                        ? List.<String>of()
                        : page.entries().stream().map(AuditEntry::action).toList())
                .join();
    }
}
