package io.twinlog.cli.client;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.value;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Result;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class HeavyCrowdTest {
    private static final Duration LOAD = Duration.ofSeconds(20);

    /** The node has a large machine's threads, and 32 MiB less heap than it is shipped with. It exits if that runs out. */
    private static final List<String> JVM_FLAGS =
            List.of("-XX:ActiveProcessorCount=32", "-Xms288m", "-Xmx288m", "-Xmn64m");

    @Test
    void noMixOfLargeRequestsEndsANodeOrStopsASmallClient(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws InterruptedException {
        try (LocalCluster cluster = LocalCluster.up(
                        folder, List.of(NodeSpec.onLoopback(1).getFirst().withJvmFlags(JVM_FLAGS)));
                Twinlog bystander = Twinlog.options(cluster.seatAddresses())
                        .timeout(Duration.ofMinutes(1))
                        .connect()) {
            Steps increment = new Steps();
            increment.add("small", with("k", 1), "n", value(1));
            long increments = 0;
            try (HeavyCrowd crowd = new HeavyCrowd(cluster)) {
                for (HeavyCrowd.Kind kind : HeavyCrowd.Kind.values()) {
                    crowd.add(kind, 4);
                }
                for (Instant end = Instant.now().plus(LOAD); Instant.now().isBefore(end); increments++) {
                    Result result = bystander.run(increment);
                    assertThat(result.epoch()).isOne();
                    Thread.sleep(20);
                }
                assertThat(crowd.outcomes().keySet()).anyMatch(outcome -> outcome.endsWith("WRITE ok"));
            }

            assertThat(cluster.handles()).hasSize(1);
            assertThat(bystander.get("small", with("k", 1)).orElseThrow().getLong("n"))
                    .isEqualTo(increments);
        }
    }
}
