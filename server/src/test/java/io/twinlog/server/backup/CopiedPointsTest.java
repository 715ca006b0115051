package io.twinlog.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.SiteProgress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site is down while the other takes over and commits. It then copies those commits in two steps, and takes over again. */
class CopiedPointsTest {
    private static final long OTHERS_EPOCH = Generations.start(2) + 3;

    @TempDir
    Path folder;

    private final ModelCluster cluster = new ModelCluster();
    private RestorePlan.Full full;
    private long ownMillis;
    private long othersMillis;
    private Version firstStep;
    private List<Long> beforeTheSwitch;
    private List<Long> afterFirstStep;
    private List<Long> afterCopying;
    private Version ownAgain;

    private SiteProgress at(long position, long millis) {
        return SiteProgress.at(new ChangePosition(new Version(OTHERS_EPOCH, position), millis, 0, 0));
    }

    @BeforeEach
    void switchThereAndBack() throws IOException {
        cluster.commit(false);
        cluster.settle();
        full = new RestorePlan.Full(Path.of("full"), cluster.position());
        int inFull = cluster.commits().size();
        cluster.commit(false);
        cluster.settle();
        ownMillis = cluster.wallMillis();
        beforeTheSwitch = since(inFull);
        cluster.commit(false);
        cluster.settle();

        othersMillis = cluster.wallMillis() + 10_000;
        cluster.shiftClock(60_000);
        cluster.resetTo(Generations.start(3) + 3);
        firstStep = cluster.follow(at(10, othersMillis));
        cluster.settle();
        afterFirstStep = since(inFull);
        cluster.follow(at(20, othersMillis + 2000).currentAt(cluster.wallMillis(), 0, true));
        cluster.settle();
        afterCopying = since(inFull);

        cluster.resetTo(Generations.start(4) + 4);
        ownAgain = cluster.commit(false);
        cluster.settle();
        try (ChangeWriter writer = new ChangeWriter(folder, ModelCluster.ID)) {
            writer.restartAt(full.position().settled());
            writer.append(cluster.pageAfter(full.position().settled()), cluster.wallMillis());
        }
    }

    private List<Long> since(int first) {
        return cluster.commits().subList(first, cluster.commits().size());
    }

    private List<Long> restore(RestorePoint point) throws IOException {
        List<Long> commits = new ArrayList<>();
        RestorePlan.of(folder, List.of(full), point).forEachCommit(record -> commits.add(ModelCluster.idOf(record)));
        return commits;
    }

    private static RestorePoint time(long millis) {
        return RestorePoint.parse(Instant.ofEpochMilli(millis).toString());
    }

    @Test
    void aPointOfTheOtherSiteIsExact() throws IOException {
        assertThat(restore(RestorePoint.of(new Version(OTHERS_EPOCH, 10)))).isEqualTo(afterFirstStep);
        assertThat(restore(time(othersMillis + 3000))).isEqualTo(afterCopying);
    }

    @Test
    void orIsRefusedIfItMayLieWithinOneStep() {
        for (RestorePoint point : List.of(RestorePoint.of(new Version(OTHERS_EPOCH, 15)), time(othersMillis + 1000))) {
            assertThatThrownBy(() -> restore(point)).hasMessageContaining("Restore until " + firstStep);
        }
    }

    @Test
    void thisSitesOwnPointsStayAsTheyAre() throws IOException {
        assertThat(restore(time(ownMillis + 1))).isEqualTo(beforeTheSwitch);
        assertThat(restore(RestorePoint.of(firstStep))).isEqualTo(afterFirstStep);
        assertThat(restore(RestorePoint.of(new Version(ownAgain.epoch(), 0)))).isEqualTo(afterCopying);
    }
}
