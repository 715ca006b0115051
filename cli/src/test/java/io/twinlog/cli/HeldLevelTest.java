package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Until the feature level has risen, a request may go to a node of 0.5.0 next. */
@Timeout(120)
class HeldLevelTest {
    @Test
    void aPageCanBeContinuedOnANodeOfTheLastRelease(@TempDir Path folder) {
        List<NodeSpec> nodes =
                List.of(NodeSpec.onLoopback(1).getFirst().withFlags(List.of("--max-feature-level", "4")));
        try (LocalCluster cluster = LocalCluster.create(folder, nodes)) {
            cluster.start();
            cluster.awaitReady();
            Http http = new Http(nodes.getFirst().http());
            http.send("PUT", "/v1/tables/t", """
                    {"storage": "disk", "key": ["id"], "columns": [{"name": "id", "type": "int64"}]}""").ok();
            JsonNode answer = http.tx("""
                    {"op": "put", "table": "t", "row": {"id": 1}}, {"op": "put", "table": "t", "row": {"id": 2}},
                    {"op": "scan", "table": "t", "limit": 1}""").ok();

            assertThat(answer.at("/results/2/next/$of").asText())
                    .as("the form that 0.5.0 reads")
                    .matches("[0-9]+@[0-9]+/[0-9]+");
        }
    }
}
