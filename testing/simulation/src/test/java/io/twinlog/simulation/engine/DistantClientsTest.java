package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.zones.Zones;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistantClientsTest extends EngineScenario {
    private final List<WatchEvent> heard = new ArrayList<>();

    /** The changes of the busy spell arrive just after pings, and must not make the nodes seem near. */
    @ParameterizedTest
    @ValueSource(ints = {200, 400, 600, 1000})
    void aWatchKeepsToAHealthyNodeAfterABusySpell(int roundTripMillis) {
        long roundTrip = roundTripMillis * MILLISECOND;
        cluster.network().setZones(new Zones(2, roundTrip, 0));
        Twinlog distant = cluster.connectFrom(1, options -> options);
        var _ = await(distant.watchAsync(DISK, List.of(), null, heard::add));
        for (int write = 0; write < 500; write++) {
            await(increment(db, "busy", DISK));
            cluster.runFor(20 * MILLISECOND);
        }
        cluster.runFor(2 * roundTrip);

        for (int write = 0; write < 30; write++) {
            heard.clear();
            await(increment(db, "quiet", DISK));
            cluster.runFor(roundTrip / 2 + 100 * MILLISECOND);
            assertThat(heard).as("the events of write %d", write).hasSize(1);
            cluster.runFor(cluster.world().dice().between(0, SECOND));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 400})
    void aWatchOfSeveralTablesKeepsUpWithTwoMegabytesASecond(int roundTripMillis) {
        create(diskTable("other").key("id", STRING));
        cluster.network().setZones(new Zones(2, roundTripMillis * MILLISECOND, 0));
        List<WatchEvent.Change> changes = new ArrayList<>();
        var _ = await(cluster.connectFrom(1, options -> options).watchAsync(List.of(DISK, "other"), null, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                changes.addAll(batch.changes());
            }
        }));

        int writes = 200;
        for (int write = 0; write < writes; write++) {
            String id = numbered(write);
            var _ = db.runAsync(steps(steps ->
                    steps.put(DISK, id(id).and("data", new byte[100_000])).quiet()));
            cluster.runFor(50 * MILLISECOND);
        }
        cluster.runFor(3 * SECOND);

        assertThat(changes.size())
                .as("the changes that it had three seconds after the last")
                .isEqualTo(writes);
    }
}
