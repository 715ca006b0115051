package io.twinlog.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.node.watches.AuditReads;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import io.twinlog.server.activity.Audit;
import io.twinlog.server.admin.Operator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Timeout(300)
class KeptRefusalsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @Test
    void aRefusalWhileNothingCanCommitOutlastsItsNode(@TempDir Path folder) throws IOException {
        Path root = folder.resolve("root.token");
        Path token = folder.resolve("app.token");
        try (LocalCluster cluster = Fixtures.upWithCredentials(folder, 3);
                Twinlog db = cluster.client().tokenFile(root).timeout(PATIENCE).connect()) {
            Fixtures.createTables(db);
            Fixtures.run(
                    new CommandLine(new CredentialsCommand()),
                    "add app read:clients --to " + token + " --timeout-ms 60000 --token-file " + root + " --connect "
                            + String.join(",", cluster.seatAddresses()));
            // The lock manager's own log would keep the note too.
            boolean firstLeads =
                    new Operator(db).lockManagerStatus().join().node().equals("n1");
            NodeSpec witness = cluster.node(firstLeads ? "n2" : "n1");
            try (Twinlog app = cluster.client()
                    .readFrom(List.of(witness.seat()))
                    .tokenFile(token)
                    .timeout(PATIENCE)
                    .connect()) {
                assertThat(Waiting.until(() -> isKnownAt(witness, app), PATIENCE))
                        .isTrue();
                cluster.kill(firstLeads ? "n1" : "n2", "n3");

                TwinlogException refusal = catchThrowableOfType(
                        TwinlogException.class, () -> app.staleReads().count(Scan.of("users")));

                assertThat(refusal.code()).isEqualTo(ErrorCode.FORBIDDEN);
            }
            cluster.kill(witness.name());
            cluster.start();
            cluster.awaitReady();

            assertThat(Waiting.until(() -> hasAnEntryOfTheApp(db), PATIENCE)).isTrue();
        }
    }

    private static boolean isKnownAt(NodeSpec node, Twinlog app) {
        return app.onNode(node.seat())
                .adminAsync("status", "{}")
                .handle((_, error) -> error == null)
                .join();
    }

    private static boolean hasAnEntryOfTheApp(Twinlog db) {
        return new Audit(db)
                .read(new AuditReads.Query(Version.ZERO, 0, true, "app", "", 100))
                .handle((page, error) -> error == null && !page.entries().isEmpty())
                .join();
    }
}
