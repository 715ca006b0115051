package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.MEMORY;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Mirror;
import io.twinlog.client.WatchEvent;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A mirror that listed a wrong row lists again once the cluster has found the difference. */
class MirrorRepairTest extends TamperedCluster {
    private static final String RIGHT = "x".repeat(200);

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.LOWEST_LIVE, FeatureLevel.HIGHEST})
    void aMirrorForgetsTheWrongRowThatItListed(int level) {
        cluster.close();
        startWith(settings -> settings.withHighestLevel(level));
        Mirror mirror = mirrorAWrongDiskRow();

        cluster.verify();
        expectTheRightRow(mirror);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneThatWasCutOffDuringTheRepair(boolean nodesRestart) {
        Mirror mirror = mirrorAWrongDiskRow();
        cutOffLastClient();

        cluster.verify();
        cluster.runFor(10 * SECOND);
        if (nodesRestart) {
            cluster.nodes().forEach(this::killAndStart);
        }
        assertThat(mirror.isFollowing()).isFalse();
        cluster.heal();
        expectTheRightRow(mirror);
    }

    @ParameterizedTest
    @EnumSource
    void andOneWhoseSourceWasFoundOutByItsChecksum(Victim who) {
        SimulatedNode wrong = choose(who);
        changeLastMemoryRow(wrong, table(MEMORY).id());
        Mirror mirror = cluster.await(db.onNode(wrong.seat().address()).mirrorAsync(MEMORY, List.of()));
        assertThat(text(mirror)).isNotEqualTo(RIGHT);
        List<WatchEvent> elsewhere = gapsOn(cluster.nodesExcept(List.of(wrong)).getFirst(), MEMORY);
        List<WatchEvent> onDisk = gapsOn(cluster.nodesExcept(List.of(wrong)).getFirst(), DISK);

        keepWriting();
        cluster.await("the node is found out", () -> status(wrong).divergences() == 1);
        expectTheRightRow(mirror);
        assertThat(elsewhere).as("gaps on a node that was right").hasSizeBetween(1, 2);
        assertThat(onDisk).as("gaps in a disk table").isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void theGapComesAlthoughTheWrongNodeDiesAsItIsFoundOut(Victim who) {
        SimulatedNode wrong = choose(who);
        List<WatchEvent> gaps = gapsOn(cluster.nodesExcept(List.of(wrong)).getFirst(), MEMORY);
        changeLastMemoryRow(wrong, table(MEMORY).id());
        keepWriting();

        cluster.await("the node is found out", () -> status(wrong).divergences() == 1);
        wrong.kill();
        cluster.await("the gap comes", () -> !gaps.isEmpty());
    }

    @Test
    void andAlthoughItsQuestionsNeverReachedTheLockManager() {
        SimulatedNode leader = cluster.awaitLeader();
        List<WatchEvent> gaps = gapsOn(follower(), MEMORY);
        cluster.network().cut(replica.host(), leader.host());
        changeLastMemoryRow(replica, table(MEMORY).id());
        keepWriting();

        cluster.await("the node is found out", () -> status(replica).divergences() == 1);
        cluster.await("the gap comes", () -> !gaps.isEmpty());
        assertThat(cluster.awaitLeader()).isEqualTo(leader);
    }

    @Test
    void aTieBringsOneGapAndNoMoreWhileItLasts() {
        SimulatedNode wrong = follower();
        cluster.nodesExcept(List.of(wrong, replica, cluster.awaitLeader())).forEach(SimulatedNode::kill);
        List<WatchEvent> gaps = gapsOn(replica, MEMORY);
        changeLastMemoryRow(wrong, table(MEMORY).id());
        cluster.verify();

        cluster.runFor(180 * SECOND);
        assertThat(gaps).hasSize(1);
    }

    @Test
    void aReplayNeedsNoGap() {
        Version start = cluster.await(db.reads().versionAsync());
        var _ = mirrorAWrongDiskRow();
        cluster.verify();
        cluster.runFor(10 * SECOND);
        List<WatchEvent> watched = new ArrayList<>();
        List<WatchEvent> replayed = new ArrayList<>();

        cluster.await(db.watchAsync(List.of(DISK), start, watched::add));
        cluster.await(db.replayAsync(DISK, start, replayed::add));
        cluster.runFor(3 * SECOND);

        assertThat(watched).anyMatch(WatchEvent.Gap.class::isInstance);
        assertThat(replayed).isNotEmpty().allMatch(WatchEvent.Changes.class::isInstance);
    }

    private List<WatchEvent> gapsOn(SimulatedNode node, String table) {
        List<WatchEvent> gaps = new ArrayList<>();
        cluster.await(db.onNode(node.seat().address()).watchAsync(table, List.of(), null, event -> {
            if (event instanceof WatchEvent.Gap) {
                gaps.add(event);
            }
        }));
        return gaps;
    }

    private Mirror mirrorAWrongDiskRow() {
        SimulatedNode wrong = follower();
        killAndStart(wrong);
        Map.Entry<byte[], byte[]> row = lastDiskRow(wrong, table(DISK).id());
        wrong.tableDisk().tamper(row.getKey(), changed(row.getValue()));
        return Stream.generate(() -> cluster.await(cluster.connect().mirrorAsync(DISK, List.of())))
                .limit(30)
                .filter(mirror -> !text(mirror).equals(RIGHT))
                .findFirst()
                .orElseThrow();
    }

    private void cutOffLastClient() {
        SimulatedClient client = cluster.clients().getLast();
        cluster.nodes().forEach(node -> cluster.network().cut(client.task().host(), node.host()));
    }

    private void killAndStart(SimulatedNode node) {
        node.kill();
        node.start();
        cluster.awaitReady(cluster.nodes());
        cluster.runFor(SECOND);
    }

    private void expectTheRightRow(Mirror mirror) {
        cluster.runFor(15 * SECOND);
        cluster.await("the mirror follows", mirror::isFollowing);
        assertThat(text(mirror)).as("the mirror's row after the repair").isEqualTo(RIGHT);
    }

    private static String text(Mirror mirror) {
        return mirror.get("row999").orElseThrow().getString("text");
    }
}
