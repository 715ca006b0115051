package io.twinlog.tools;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.twinlog.client.Twinlog;
import io.twinlog.client.port.Driver;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Version;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.WatchLines;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ForgottenPrefixTest {
    @AutoClose
    private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);

    @Test
    void aPrefixOfOneColumnResumesUnderANameThatNoNodeRemembers() {
        Twinlog db = cluster.connect();
        Version made = cluster.await(
                db.tables().createAsync(diskTable("t").key("old", INT64).build()));
        cluster.await(db.tables().changeAsync("t", TableChange.NONE.rename("old", "new")));
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(OldCopies::startRestored);
        cluster.awaitReady(cluster.nodes());
        assertThat(cluster.await(db.tables().asOfAsync("t", made))).isEmpty();

        Input prefix = Json.parse("{\"old\": 1}".getBytes(UTF_8));
        assertThatCode(() -> cluster.await(WatchLines.open(withoutListeners(), "t", prefix, made)))
                .doesNotThrowAnyException();
    }

    @Test
    void aPrefixOfADroppedTableEndsAsDroppedThoughItsSuccessorHasAnotherKey() throws Exception {
        Twinlog db = cluster.connect();
        Version made = cluster.await(
                db.tables().createAsync(diskTable("t").key("old", INT64).build()));
        cluster.await(db.tables().dropAsync("t"));
        cluster.await(db.tables().createAsync(diskTable("t").key("new", INT64).build()));
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());

        Input prefix = Json.parse("{\"old\": 1}".getBytes(UTF_8));
        WatchLines lines = cluster.await(WatchLines.open(withoutListeners(), "t", prefix, made));

        ByteArrayOutputStream text = new ByteArrayOutputStream();
        assertThat(lines.writeNext(text)).isTrue();
        assertThat(lines.writeNext(text)).isFalse();
        assertThat(text.toString(UTF_8)).containsSubsequence("gap", made.toString(), "dropped", made.toString());
    }

    /** The listener of the lines waits for their reader, which would stop the simulator's one thread. */
    private Twinlog withoutListeners() {
        Driver driver = (Driver) Proxy.newProxyInstance(
                Driver.class.getClassLoader(),
                new Class<?>[] {Driver.class},
                (_, method, arguments) -> method.getName().equals("offload")
                        ? null
                        : method.invoke(cluster.clients().getFirst(), arguments));
        return Twinlog.options(cluster.awaitLeader().seat().address()).connect(driver);
    }
}
