package io.twinlog.simulation.sites;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.MEMORY;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Steps;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.world.Uplink;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that a standby decides rests on a wall clock. */
class SiteClocksTest extends SiteScenario {
    private void putLasting(String table, Duration life) {
        Steps steps = new Steps();
        steps.put(table, with("id", "lasting").and("count", 1)).ttl(life);
        pair.await(pair.at(east).runAsync(steps));
    }

    @Test
    void aRowOutlivesASwitchFromAPrimaryWhoseClockWasPutRight() {
        jump(east, Duration.ofHours(1));
        restart(east);
        putLasting(MEMORY, Duration.ofMinutes(1));
        pair.follow();
        jump(east, Duration.ofHours(-1));
        restart(east);
        putLasting(DISK, Duration.ofMinutes(50));

        pair.switchTo(west);
        west.runFor(10 * SECOND);

        assertThat(pair.staleCount(pair.at(west), DISK, "lasting")).isEqualTo(1);
    }

    @Test
    void aStepBackHidesNoLag() {
        pair.follow().task().kill();
        west.runFor(15 * SECOND);

        jump(west, Duration.ofSeconds(-16));

        assertRefused(Sites.switchTo(pair.site(west), pair.site(east)), "nothing was changed");
        write(east, "a");
        assertThat(pair.await(pair.site(west).look()).lagMillis()).isGreaterThanOrEqualTo(15_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {600, 1000})
    void aDistantPrimaryIsNotTakenForLost(long delayMillis) {
        SimulatedClient link = pair.follow();
        link.task().host().uplink().set(Uplink.Condition.delayed(delayMillis * MILLISECOND));
        west.runFor(20 * SECOND);

        assertRefused(pair.site(west).promote(true, 0), "still answers");

        pair.await(pair.site(east).fence());
        assertThat(pair.await(pair.site(west).promote(false, 0)).is(Phase.PRIMARY))
                .isTrue();
    }
}
