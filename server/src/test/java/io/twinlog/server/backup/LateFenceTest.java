package io.twinlog.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.CommitSummary;
import io.twinlog.transactions.state.SiteProgress;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore to a time between a site's last write and its fence. The other site may have taken over by then, or not. */
class LateFenceTest {
    private static final long OTHERS_EPOCH = Generations.start(2) + 3;

    @TempDir
    Path folder;

    private final ModelCluster cluster = new ModelCluster();
    private RestorePlan.Full full;
    private int inFull;
    private long pointMillis;

    @BeforeEach
    void fenceAndRejoin() {
        cluster.commit(false);
        cluster.settle();
        full = new RestorePlan.Full(Path.of("full"), cluster.position());
        inFull = cluster.commits().size();
        cluster.commit(false);
        cluster.settle();
        pointMillis = cluster.wallMillis() + 30_000;
        cluster.shiftClock(60_000);
        cluster.turn(Phase.FENCED, SiteProgress.NONE);
        cluster.settle();
        cluster.resetTo(Generations.start(3) + 3);
        cluster.turn(Phase.FOLLOWING, SiteProgress.after(new Version(OTHERS_EPOCH, 0)));
        cluster.settle();
    }

    private SiteProgress at(long position, long afterPointMillis) {
        return SiteProgress.at(
                new ChangePosition(new Version(OTHERS_EPOCH, position), pointMillis + afterPointMillis, 0, 0));
    }

    private CommitSummary firstAt(long afterPointMillis) {
        return new CommitSummary(new Version(OTHERS_EPOCH, 1), pointMillis + afterPointMillis, "app", false, List.of());
    }

    private List<Long> soFar() {
        cluster.settle();
        return cluster.commits().subList(inFull, cluster.commits().size());
    }

    private List<Long> switchBackAndRestore() throws IOException {
        cluster.settle();
        cluster.resetTo(Generations.start(4) + 4);
        cluster.commit(false);
        cluster.settle();
        try (ChangeWriter writer = new ChangeWriter(folder, ModelCluster.ID)) {
            writer.restartAt(full.position().settled());
            writer.append(cluster.pageAfter(full.position().settled()), cluster.wallMillis());
        }
        RestorePoint point =
                RestorePoint.parse(Instant.ofEpochMilli(pointMillis).toString());
        List<Long> commits = new ArrayList<>();
        RestorePlan.of(folder, List.of(full), point).forEachCommit(record -> commits.add(ModelCluster.idOf(record)));
        return commits;
    }

    @Test
    void itHasWhatTheOtherSiteHadCommittedByThen() throws IOException {
        cluster.follow(at(1, -2000).currentAt(cluster.wallMillis(), 0, false), firstAt(-2000));
        List<Long> withTheCopy = soFar();

        assertThat(switchBackAndRestore()).isEqualTo(withTheCopy);
    }

    @Test
    void itIsRefusedIfOneStepHasCommitsFromBeforeAndAfter() {
        cluster.follow(at(2, 2000), firstAt(-2000));

        assertThatThrownBy(this::switchBackAndRestore).hasMessageContaining("copied the commits around that together");
    }

    @Test
    void itIsRefusedIfAFirstCopyMayHaveEarlierCommits() {
        cluster.turn(Phase.COPYING, at(1, -2000));
        cluster.follow(at(2, 2000), firstAt(2000));

        assertThatThrownBy(this::switchBackAndRestore).hasMessageContaining("copied the commits around that together");
    }

    @Test
    void itHasNoneOfTheOtherSitesCommitsIfAllAreLater() throws IOException {
        List<Long> beforeTheCopy = soFar();
        cluster.follow(at(2, 50_000), firstAt(40_000));

        assertThat(switchBackAndRestore()).isEqualTo(beforeTheCopy);
    }

    @Test
    void aLaterStepWithNoRowsIsNoObstacle() throws IOException {
        List<Long> beforeTheCopy = soFar();
        cluster.turn(Phase.FOLLOWING, at(1, 40_000));

        assertThat(switchBackAndRestore()).isEqualTo(beforeTheCopy);
    }
}
