package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.broker.Broker;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DroppedPoliciesTest {
    @Test
    void onlyAnExplicitOrderReplacesDroppedRulesWithNone(@TempDir Path folder) throws Exception {
        try (LocalCluster cluster = LocalCluster.up(folder, 1)) {
            assertThat(run(cluster, "permissions allow own/# --user ada")).startsWith("0");
            assertThat(run(cluster, "table drop mqtt_policies")).startsWith("0");

            for (String command : List.of(
                    "brokers init",
                    "limits remove --user bob",
                    "limits set 1 --user bob",
                    "permissions deny a --all",
                    "permissions allow a --all")) {
                assertThat(run(cluster, command)).doesNotStartWith("0").contains("mqtt_policies was dropped");
            }
            try (Broker broker = Broker.of(
                            "late",
                            cluster.seatAddresses(),
                            seats -> Twinlog.options(seats).timeout(Duration.ofMinutes(1)))
                    .open()) {
                assertThatThrownBy(() -> broker.owner("pump").join()).hasMessageContaining("mqtt_policies was dropped");
            }

            assertThat(run(cluster, "brokers init --allow-every-topic")).startsWith("0");
            assertThat(run(cluster, "limits set 1 --user bob")).startsWith("0");
        }
    }

    /** The exit code, and the errors. */
    private static String run(LocalCluster cluster, String command) {
        String[] arguments = (command + " --timeout-ms 60000 --connect "
                        + cluster.seatAddresses().getFirst())
                .split(" ", -1);
        StringWriter errors = new StringWriter();
        int code =
                Main.commandFor(arguments).setErr(new PrintWriter(errors, true)).execute(arguments);
        return code + " " + errors;
    }
}
