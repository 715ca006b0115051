package io.twinlog.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Columns;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsafeDeniedTest {
    @Test
    void aNodeStartsWhereUnsafeIsDenied(@TempDir Path folder) {
        NodeSpec node = NodeSpec.onLoopback(1).getFirst().withJvmFlags(List.of("--sun-misc-unsafe-memory-access=deny"));
        try (LocalCluster cluster = LocalCluster.create(folder, List.of(node))) {
            cluster.start();
            var _ = Waiting.until(() -> cluster.handles().isEmpty() || cluster.isReady("n1"), Fixtures.PATIENCE);
            assertThat(cluster.logFile("n1")).content().doesNotContain("sun.misc.Unsafe");
            assertThat(cluster.isReady("n1")).isTrue();
            try (Twinlog db = Fixtures.connect(cluster)) {
                Fixtures.createTables(db);
                String value = "longer than a short copy ".repeat(10);
                db.put("clients", Columns.with("k", "a").and("v", value));
                assertThat(db.get("clients", Columns.with("k", "a"))
                                .orElseThrow()
                                .getString("v"))
                        .isEqualTo(value);
            }
        }
    }
}
