package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Scan;
import io.twinlog.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The node that is next in line has the lock manager's disk rows in its cache before it takes over. */
class HeirTest extends EngineScenario {
    private static final int ROWS = 3_000;

    @Test
    void afterAFailoverNoRowOrPrefixThatWasCachedComesFromTheDisk() {
        create(diskTable("grants").key("user", STRING).key("topic", INT64));
        load(ROWS, (steps, number) -> {
            steps.put(DISK, row(numbered(number), 1));
            steps.put("grants", with("user", numbered(number)).and("topic", 7));
        });
        cluster.runFor(2 * SECOND);
        readAll(1);
        cluster.runFor(5 * SECOND);
        // The heir's copies must follow later writes, as the lock manager's do.
        load(ROWS, (steps, number) -> steps.put(DISK, row(numbered(number), 2)));
        cluster.runFor(2 * SECOND);

        List<SimulatedNode> heirs =
                cluster.nodes().stream().filter(node -> node.node().isHeir()).toList();
        assertThat(heirs).hasSize(1);
        manager().kill();
        cluster.runFor(SECOND);
        assertThat(manager()).isSameAs(heirs.getFirst());

        manager().tableDisk().hang(60 * SECOND, true);
        readAll(2);
        assertThat(status(manager()).cacheMisses()).isZero();
    }

    /** It would begin a warm-up when it has the least time for one. */
    @Test
    void aNodeThatHasJustTakenOverIsNoHeir() {
        cluster.runFor(2 * SECOND);

        manager().kill();

        assertThat(cluster.awaitLeader().node().isHeir()).isFalse();
    }

    @Test
    void anHeirWhoseCacheIsWarmSeldomAsksForTheKeys() {
        load(10 * ROWS, (steps, number) -> steps.put(DISK, row(numbered(number), 1)));
        cluster.runFor(2 * SECOND);
        load(10 * ROWS, (steps, number) -> steps.get(DISK, id(numbered(number))));
        cluster.runFor(5 * SECOND);

        long before = manager().host().uplink().carriedBytes();
        cluster.runFor(30 * SECOND);

        long bytesOfAllKeys = 10L * ROWS * (numbered(ROWS).length() + 4);
        long rounds = (manager().host().uplink().carriedBytes() - before) / bytesOfAllKeys;
        assertThat(rounds).isBetween(1L, 18L);
    }

    private void readAll(int count) {
        load(ROWS, (steps, number) -> {
            steps.get(DISK, id(numbered(number))).expect(with("count", count));
            steps.when(
                    steps.scan(Scan.of("grants").prefix(with("user", numbered(number))))
                            .found(),
                    () -> {},
                    () -> steps.abort("no grant"));
        });
    }
}
