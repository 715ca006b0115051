package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.PATIENCE;
import static io.twinlog.cli.operate.Fixtures.createTables;
import static io.twinlog.cli.operate.Fixtures.keys;
import static io.twinlog.cli.operate.Fixtures.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cli.Main;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.security.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One of three secured nodes is dead, and another restarts. */
@Timeout(300)
class BareMajorityTest {
    @TempDir
    Path folder;

    private LocalCluster cluster;
    private String token;

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void oneCommandEndsTheWaitAndLetsTheTokensWork() throws IOException {
        restartBesideADeadSeat("");
        try (Twinlog root = connect(Files.readString(folder.resolve("root.token")))) {
            Operator operator = new Operator(root);
            assertThat(Waiting.until(() -> operator.status().join().waitingFor().contains("after a restart"), PATIENCE))
                    .as("the status names the wait")
                    .isTrue();
        }

        runAsRoot("seats lost n3 --confirm-credentials");

        expectTheTokenToWork();
    }

    @Test
    void nodesThatTrustTheirDisksNeedNoCommand() throws IOException {
        restartBesideADeadSeat("trust-disks = true\nlost-after-silence-ms = 2000\n");

        expectTheTokenToWork();
    }

    private void restartBesideADeadSeat(String settings) throws IOException {
        String root = Tokens.generate();
        Files.writeString(folder.resolve("root.token"), root);
        List<String> flags = List.of(
                "--root-hash=" + Files.writeString(folder.resolve("root.hash"), Tokens.hash(root)),
                "--config",
                Files.writeString(folder.resolve("twinlog.conf"), settings).toString());
        cluster = LocalCluster.up(
                folder.resolve("cluster"),
                NodeSpec.onLoopback(3).stream()
                        .map(node -> node.withFlags(flags))
                        .toList());
        try (Twinlog db = connect(root)) {
            createTables(db);
            db.put("users", row("ada"));
        }
        token = runAsRoot("credentials add broker read:*");
        cluster.kill("n3", "n1");
        cluster.start("n1");
    }

    private void expectTheTokenToWork() {
        cluster.awaitReady("n1", "n2");
        try (Twinlog db = connect(token)) {
            assertThat(keys(db, "users")).containsExactly("ada");
        }
    }

    private Twinlog connect(String as) {
        return Twinlog.options(cluster.seatAddresses())
                .token(as)
                .timeout(PATIENCE)
                .connect();
    }

    private String runAsRoot(String command) {
        return Fixtures.run(
                Main.commandFor(Main.subcommands(), command.split(" ", 2)),
                "%s --connect %s --token-file %s --timeout-ms 60000"
                        .formatted(command, cluster.node("n2").seat(), folder.resolve("root.token")));
    }
}
