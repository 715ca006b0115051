package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.disklog.Era;
import io.twinlog.ports.Coverage;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the memory tables are reset, and when they must not be. */
class EpochTest {
    private final ToyCluster all = ToyCluster.running(2, 9);
    private final ToyNode leader = all.leader();
    private final List<ToyNode> five = all.followers().subList(0, 5);
    private final List<ToyNode> four = five.subList(0, 4);

    @Test
    void aRollingRestartKeepsTheEpoch() {
        all.world.runFor(5 * SECOND);
        for (ToyNode node : all.nodes) {
            node.restart();
            all.awaitReady(List.of(node));
        }
        expectEpoch(1);
        assertThat(all.world.trace().count(Coverage.MEMORY_COPY_ENDED)).isEqualTo(9);
    }

    @Test
    void fiveRestartsResetOnce() {
        five.forEach(ToyNode::kill);
        all.world.runFor(2 * SECOND);
        five.forEach(ToyNode::start);
        assertThat(all.awaitCommits()).isLessThan(500);
        expectEpoch(2);
    }

    @Test
    void aRestartOfAllResetsOnce() {
        all.nodes.forEach(ToyNode::restart);
        expectEpoch(2);
    }

    @Test
    void fourThatFellBehindTheWindowStillCountAsUp() {
        all.isolate(four);
        all.world.runFor(20 * SECOND);
        all.network.heal();
        leader.restart();
        expectEpoch(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void silenceIsNoEvidenceUntilTheSeatsAreDeclaredLost(boolean trustDisks) {
        restartEachWith(settings -> settings.withTrustDisks(trustDisks));
        four.forEach(node -> node.task.pause());
        five.getLast().restart();
        all.world.runFor(60 * SECOND);
        List<String> silent = four.stream().map(node -> node.host.name()).toList();
        assertThat(leader.epoch()).isEqualTo(1);
        assertThat(leader.cluster.whyUnavailable()).contains(silent).contains("seats lost");
        assertThat(leader.cluster.status().awaitedSeats()).isEqualTo(silent);

        assertThat(all.order(done -> leader.cluster.seatCommands().declareLost(silent, done), leader)
                        .done())
                .isTrue();
        all.awaitCommits();
        four.forEach(node -> node.task.resume());
        assertThat(leader.cluster.status().resetCause().equals(Era.CAUSE)).isEqualTo(!trustDisks);
        expectEpoch(trustDisks ? 2 : leader.epoch());
    }

    @Test
    void declaringAMinorityLostChangesNothing() {
        ToyNode frozen = five.getFirst();
        frozen.task.pause();
        AdminResult result =
                all.order(done -> leader.cluster.seatCommands().declareLost(List.of(frozen.host.name()), done), leader);
        assertThat(result.done()).isFalse();
        frozen.task.resume();
        expectEpoch(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSettingCanMakeSilenceCountIfDisksAreTrusted(boolean trustDisks) {
        ClusterSettings.Loss silenceOnly = new ClusterSettings.Loss(Duration.ofSeconds(30));
        restartEachWith(settings -> settings.with(silenceOnly).withTrustDisks(trustDisks));
        ToyNode restarted = five.getLast();
        four.forEach(node -> node.host.setPowered(false));
        restarted.restart();
        all.world.runFor(28 * SECOND);
        assertThat(restarted.epoch()).isEqualTo(1);
        all.world.runFor(5 * SECOND);
        assertThat(restarted.epoch()).isEqualTo(trustDisks ? 2 : 1);
        assertThat(restarted.cluster.status().awaitedSeats()).hasSize(trustDisks ? 0 : 4);
    }

    private void restartEachWith(UnaryOperator<ClusterSettings> change) {
        for (ToyNode node : all.nodes) {
            node.settings = change.apply(node.settings);
            node.restart();
            all.awaitReady(all.nodes);
        }
    }

    private void expectEpoch(long epoch) {
        all.expectAgreement(all.nodes);
        assertThat(all.nodes).allMatch(node -> node.epoch() == epoch);
    }
}
