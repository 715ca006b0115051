package io.twinlog.simulation.sites;

import static io.twinlog.simulation.sites.Pair.DISK;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.standby.Sites;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** At feature level 7, a fenced site that is forced back takes writes although its standby has not heard of that. */
class TakenBackFenceTest extends SiteScenario {
    TakenBackFenceTest() {
        super(Pair.atLevel7());
    }

    private void fenceAndDrain() {
        SimulatedClient link = pair.follow();
        pair.await(pair.site(east).fence());
        west.await("it has all", () -> pair.recordOf(west).progress().isDrained());
        link.task().kill();
    }

    @Test
    void aFenceThatWasTakenBackDoesNotCountForTheNextSwitch() {
        fenceAndDrain();
        force(east);
        Version late = write(east, "late");

        assertRefused(Sites.switchTo(pair.site(west), pair.site(east)), "nothing was changed");
        pair.await(pair.site(east).fence());
        assertRefused(pair.site(west).promote(false, 0), "not known to be fenced");

        pair.startLink();
        assertThat(pair.await(pair.site(west).promote(false, 0)).version()).isGreaterThan(late);
        assertThat(pair.staleCount(pair.at(west), DISK, "late")).isEqualTo(1);
    }

    @Test
    void norDoesItForAPromotion() {
        fenceAndDrain();
        force(east);

        assertRefused(pair.site(west).promote(false, 0), "not known to be fenced");
    }

    @Test
    void aStepBackMakesNoOldFenceCount() {
        fenceAndDrain();
        force(east);
        write(east, "late");
        long age = pair.await(pair.site(west).look()).nowMillis()
                - pair.recordOf(west).progress().currentAtMillis();

        jump(west, Duration.ofMillis(-age).minusSeconds(3));

        assertRefused(pair.site(west).promote(false, 0), "not known to be fenced");
    }
}
