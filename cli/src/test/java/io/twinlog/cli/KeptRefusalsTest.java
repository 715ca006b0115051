package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.twinlog.cli.operate.Fixtures;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.node.activity.AuditEntry;
import io.twinlog.node.watches.AuditReads;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import io.twinlog.server.activity.Audit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class KeptRefusalsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Test
    void aRefusalWhileNothingCanCommitOutlastsItsNode(@TempDir Path folder) throws IOException {
        try (LocalCluster cluster = Fixtures.upWithCredentials(folder, 3);
                Twinlog db = cluster.client()
                        .tokenFile(folder.resolve("root.token"))
                        .timeout(PATIENCE)
                        .connect()) {
            // The lock manager's own log would keep the note too.
            NodeSpec witness = cluster.node(cluster.awaitLockManager().equals("n1") ? "n2" : "n1");
            Http http = new Http(witness.http(), "authorization", "Bearer wrong");
            assertThat(Waiting.until(() -> http.get("/v1/tables").status() == 401, PATIENCE))
                    .isTrue();
            cluster.kill(witness.name().equals("n1") ? "n2" : "n1", "n3");

            try (Twinlog stranger = Twinlog.options(witness.seat())
                    .token("wrong")
                    .timeout(PATIENCE)
                    .connect()) {
                assertThat(catchThrowableOfType(TwinlogException.class, () -> stranger.admin("status", ""))
                                .code())
                        .isEqualTo(ErrorCode.UNAUTHENTICATED);
            }
            cluster.kill(witness.name());
            cluster.start();
            cluster.awaitReady();

            assertThat(Waiting.until(() -> actionsIn(db).containsAll(List.of("HTTP request", "connect")), PATIENCE))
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
