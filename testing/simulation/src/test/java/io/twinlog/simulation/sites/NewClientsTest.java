package io.twinlog.simulation.sites;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.simulation.SimulatedCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each new client has both sites' addresses, and asks them in an order of its own. */
class NewClientsTest {
    private static final int CLIENTS = 12;

    private final Pair pair = new Pair(1);
    private final SimulatedCluster east = pair.east;
    private final SimulatedCluster west = pair.west;

    @AfterEach
    void close() {
        pair.close();
    }

    /** The east is not fenced. Returns the west's epoch. */
    private long forceWest() {
        pair.follow().task().kill();
        long epoch = pair.await(pair.site(west).promote(true, 0)).epoch();
        pair.await(put(pair.at(west), DISK, "new", 1));
        return epoch;
    }

    @Test
    void aFirstReadIsNotAnsweredByTheOldSite() {
        long epoch = forceWest();

        for (int client = 0; client < CLIENTS; client++) {
            Twinlog db = pair.atBoth();
            assertThat(pair.await(db.reads().getAsync(DISK, with("id", "new")))).isPresent();
            assertThat(pair.await(put(db, DISK, "a", 1)).epoch()).isEqualTo(epoch);
        }
    }

    @Test
    void aFirstWatchIsNotServedByTheOldSite() {
        long epoch = forceWest();

        for (int client = 0; client < CLIENTS; client++) {
            Twinlog db = pair.atBoth();
            pair.await(db.watchAsync(DISK, List.of(), null, _ -> {}));
            assertThat(pair.await(put(db, DISK, "a", 1)).epoch()).isEqualTo(epoch);
        }
    }

    @Test
    void theEmptyClusterThatIsToBecomeTheNextStandbyIsPassedOver() {
        long epoch = forceWest();
        try (SimulatedCluster empty = west.startSite("t")) {
            List<String> addresses = Stream.concat(empty.firstAddresses().stream(), west.firstAddresses().stream())
                    .toList();

            for (int client = 0; client < CLIENTS; client++) {
                Twinlog db = Twinlog.options(addresses).connect(east.newProcess());
                if (client % 2 == 0) {
                    assertThat(pair.await(db.reads().getAsync(DISK, with("id", "new"))))
                            .isPresent();
                }
                assertThat(pair.await(put(db, DISK, "a", 1)).epoch()).isEqualTo(epoch);
            }
        }
    }
}
