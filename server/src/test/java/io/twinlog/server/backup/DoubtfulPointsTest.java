package io.twinlog.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.CommitSummary;
import io.twinlog.transactions.state.LastWrites;
import io.twinlog.transactions.state.SiteProgress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Points of a paired site's backup that a reset, an era or the other site's clock puts in doubt. */
class DoubtfulPointsTest {
    private static final long OTHERS_EPOCH = Generations.start(2) + 3;

    @TempDir
    Path folder;

    private final ModelCluster cluster = new ModelCluster();
    private RestorePlan.Full full;

    @BeforeEach
    void takeAFullBackup() {
        cluster.commit(false);
        cluster.settle();
        full = new RestorePlan.Full(Path.of("full"), cluster.position());
    }

    private void becomeTheStandby() {
        cluster.shiftClock(600_000);
        cluster.resetTo(Generations.start(3) + 3);
    }

    /** Copies one commit of the other site, and returns the step's id. */
    private long copy(Version version, long millis, long revision) {
        SiteProgress progress = new SiteProgress(
                new ChangePosition(version, millis, 0, 0),
                revision,
                null,
                0,
                cluster.wallMillis(),
                false,
                LastWrites.by(version));
        cluster.follow(progress, new CommitSummary(version, millis, "", false, List.of()));
        cluster.settle();
        return cluster.commits().getLast();
    }

    private void takeOverAndSave() throws IOException {
        cluster.resetTo(Generations.start(4) + 4_000_000);
        cluster.commit(false);
        save();
    }

    private void save() throws IOException {
        cluster.settle();
        try (ChangeWriter writer = new ChangeWriter(folder, ModelCluster.ID)) {
            writer.restartAt(full.position().settled());
            writer.append(cluster.pageAfter(full.position().settled()), cluster.wallMillis());
        }
    }

    private long lastCommitAt(RestorePoint point) throws IOException {
        List<Long> commits = new ArrayList<>();
        RestorePlan.of(folder, List.of(full), point).forEachCommit(record -> commits.add(ModelCluster.idOf(record)));
        return commits.getLast();
    }

    private static RestorePoint time(long millis) {
        return RestorePoint.parse(Instant.ofEpochMilli(millis).toString());
    }

    @ParameterizedTest
    @ValueSource(longs = {-9000, -900, 0, 900, 9000})
    void aTimeOfTheOtherSitesTurnIsByItsClock(long aheadMillis) throws IOException {
        becomeTheStandby();
        List<Long> times = new ArrayList<>();
        List<Long> steps = new ArrayList<>();
        for (int position = 1; position <= 20; position++) {
            times.add(cluster.wallMillis() + 1990 - aheadMillis);
            steps.add(copy(new Version(OTHERS_EPOCH, position), times.getLast(), 0));
        }
        takeOverAndSave();

        assertThat(lastCommitAt(time(times.get(9) + 1500))).isEqualTo(steps.get(9));
    }

    @Test
    void aVersionOfTheOtherSiteIsRefusedIfAResetMovedTheNextCommit() throws IOException {
        becomeTheStandby();
        long kept = copy(new Version(OTHERS_EPOCH, 5), cluster.wallMillis(), 0);
        copy(new Version(OTHERS_EPOCH, Version.END_OF_EPOCH + 9), cluster.wallMillis(), 0);
        takeOverAndSave();

        assertThat(lastCommitAt(RestorePoint.of(new Version(OTHERS_EPOCH, 5)))).isEqualTo(kept);
        assertThatThrownBy(() -> lastCommitAt(RestorePoint.of(new Version(OTHERS_EPOCH, 6))))
                .hasMessageContaining("to leave them out");
    }

    @Test
    void whatTheOtherSitesDisksMayHaveLostIsRefused() throws IOException {
        becomeTheStandby();
        long millis = cluster.wallMillis();
        copy(new Version(OTHERS_EPOCH, 5), millis, 0);
        long era = Generations.start(2) + millis + 30_000;
        cluster.shiftClock(630_000);
        long ofEra = copy(new Version(era, 0), millis, era + 1);
        cluster.shiftClock(660_000);
        copy(new Version(era, 1), cluster.wallMillis(), era + 1);
        takeOverAndSave();

        for (RestorePoint lost : List.of(RestorePoint.of(new Version(OTHERS_EPOCH, 6)), time(millis + 20_000))) {
            assertThatThrownBy(() -> lastCommitAt(lost)).hasMessageContaining("the disks went back");
        }
        assertThat(lastCommitAt(time(millis + 40_000))).isEqualTo(ofEra);
    }

    @Test
    void soIsWhatThisSitesDisksHaveLost() throws IOException {
        cluster.pair();
        cluster.settle();
        Version kept = cluster.commit(false);
        cluster.settle();
        long keptId = cluster.commits().getLast();
        Runnable goBack = cluster.snapshot();
        Version lost = cluster.commit(false);
        cluster.settle();
        long lostMillis = cluster.wallMillis();
        goBack.run();
        cluster.shiftClock(30_000);
        cluster.beginEraNow();
        long afterwards = cluster.wallMillis() + 5000;
        cluster.shiftClock(60_000);
        cluster.commit(false);
        save();

        for (RestorePoint point : List.of(RestorePoint.of(lost), time(lostMillis + 1))) {
            assertThatThrownBy(() -> lastCommitAt(point)).hasMessageContaining("the disks went back");
        }
        assertThat(lastCommitAt(RestorePoint.of(kept))).isEqualTo(keptId);
        assertThat(RestorePlan.of(folder, List.of(full), time(afterwards)).describeEnd())
                .contains(".0 ");
    }
}
