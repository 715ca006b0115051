package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.ClusterSettings.Links;
import io.twinlog.cluster.LinkStatus;
import io.twinlog.ports.Lane;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RacksTest {
    /** One node for each letter, in the rack of that name. A dot stands for no rack. */
    private static ToyCluster inRacks(String letters) {
        ToyCluster all = new ToyCluster(1, letters.length());
        for (int i = 0; i < letters.length(); i++) {
            ToyNode node = all.nodes.get(i);
            String rack = letters.substring(i, i + 1).replace(".", "");
            node.settings = node.settings.with(Links.DEFAULT.inRack(rack).withDelivery("rotating"));
            node.start();
        }
        all.awaitReady(all.nodes);
        all.world.runFor(2 * SECOND);
        return all;
    }

    private static LinkStatus links(ToyNode node) {
        return node.cluster.status().links();
    }

    @ParameterizedTest
    @CsvSource({"aaabbbccc,true", "aaaabbbbc,true", "aaaaabbcc,false", "abc,true", "aab,false", "ab.,false", "...,false"
    })
    void theStatusSaysWhetherARackMayGoDown(String racks, boolean may) {
        assertThat(inRacks(racks).nodes).allMatch(node -> links(node).mayLoseRack() == may);
    }

    @Test
    void aRackOfRelaysGoesDownAndThenNoOtherMay() {
        ToyCluster all = inRacks("aaabbbccc");
        ToyNode leader = all.leader();
        assertThat(links(leader).delivery()).isEqualTo("rotating");
        int first = (all.nodes.indexOf(leader) / 3 + 1) % 3 * 3;
        List<ToyNode> rack = all.nodes.subList(first, first + 3);

        rack.forEach(ToyNode::kill);
        assertThat(all.awaitCommits()).isLessThan(100);
        all.await("the loss to show", () -> !links(leader).mayLoseRack(), 5 * SECOND);
        assertThat(leader.cluster.status().mayLoseOne()).isTrue();

        rack.forEach(ToyNode::start);
        all.expectAgreement(all.nodes);
        assertThat(links(all.leader()).mayLoseRack()).isTrue();
    }

    @Test
    void aReplicaIsFedFromItsOwnRackWhileThatCanBe() {
        ToyCluster all = inRacks("aaabbbccc");
        int first = (all.nodes.indexOf(all.leader()) / 3 + 1) % 3 * 3;
        List<ToyNode> rack = all.nodes.subList(first, first + 3);
        ToyNode replica = all.addReplica("r1");
        replica.kill();
        replica.settings = replica.settings.with(rack.getFirst().settings.links());
        replica.start();
        all.awaitReady(List.of(replica));
        assertThat(rack).anyMatch(node -> node.seat().address().equals(replica.cluster.replicaSource()));

        rack.forEach(ToyNode::kill);
        all.world.runFor(3 * SECOND);
        assertThat(replica.ready()).isTrue();
    }

    @Test
    void aCopyComesFromTheSameRack() {
        ToyCluster all = inRacks("aaabbbccc");
        for (ToyNode node : all.followers()) {
            int first = all.nodes.indexOf(node) / 3 * 3;
            List<ToyNode> far = all.nodes.stream()
                    .filter(other -> !all.nodes.subList(first, first + 3).contains(other))
                    .toList();
            node.kill();
            far.forEach(other -> other.port.setBlocked(Lane.BULK, true));
            node.start();
            assertThat(all.await("a copy", node::ready, 30 * SECOND)).isLessThan(1500);
            far.forEach(other -> other.port.setBlocked(Lane.BULK, false));
            all.world.runFor(2 * SECOND);
        }
    }
}
