package io.twinlog.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.cluster.Seat;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class StrayNodeTest {
    @TempDir
    Path folder;

    /** Its seat is moved to an address where nothing runs, so no other node answers it. */
    @Test
    void theLockManagerIsFoundThroughANodeThatKnowsOfNone() {
        try (LocalCluster cluster = LocalCluster.up(folder, 3);
                Twinlog db = Fixtures.connect(cluster)) {
            String nowhere = NodeSpec.onLoopback(1).getFirst().seat();
            cluster.kill("n3");
            List<Seat> seats = cluster.nodes().stream()
                    .map(node -> new Seat(node.name(), node.name().equals("n3") ? nowhere : node.seat()))
                    .toList();
            Operator throughFirst = new Operator(db.onNode(cluster.node("n1").seat()));
            // The order never finishes, since nothing arrives there. It is refused while the old node is still heard.
            AtomicReference<CompletableFuture<?>> order =
                    new AtomicReference<>(CompletableFuture.completedFuture(true));
            String json = Json.text(Records.json(Map.of("seats", seats)));
            assertThat(Waiting.until(
                            () -> {
                                order.updateAndGet(last -> last.isDone() ? throughFirst.changeSeats(json) : last);
                                return Stream.of("n1", "n2")
                                        .allMatch(node -> cluster.status(node)
                                                .filter(status ->
                                                        status.toString().contains(nowhere))
                                                .isPresent());
                            },
                            Fixtures.PATIENCE))
                    .isTrue();
            cluster.start("n3");
            assertThat(Waiting.until(() -> cluster.status("n3").isPresent(), Fixtures.PATIENCE))
                    .isTrue();

            Operator stray = new Operator(db.onNode(cluster.node("n3").seat()));
            assertThat(stray.status().join().lockManager()).isNull();
            assertThat(Waiting.until(
                            () -> stray.leases()
                                    .handle((_, error) -> error == null)
                                    .join(),
                            Fixtures.PATIENCE))
                    .isTrue();
        }
    }
}
