package io.twinlog.client;

import static io.twinlog.client.ScriptedCluster.A;
import static io.twinlog.client.ScriptedCluster.B;
import static io.twinlog.client.ScriptedCluster.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the connections and pings that a failure costs the nodes. */
class ReconnectTest extends ScriptedTest {
    private static final List<String> FIVE_SEATS = List.of(A, B, C, "d:1", "e:1");

    private Twinlog oneOfACrowd() {
        cluster.keepsAttaches = true;
        Twinlog db = cluster.connect();
        cluster.links.forEach(link -> link.reply(new Reply.ClientCount(5000)));
        cluster.pass(60_000);
        cluster.dialled.clear();
        cluster.pings = cluster.attaches = 0;
        return db;
    }

    @ParameterizedTest
    @CsvSource({"a:1, b:1, c:1", "c:1, d:1, e:1", "d:1, e:1, a:1"})
    void aClientStaysConnectedToTheNextSeatsInLine(String manager, String first, String second) {
        cluster.seats = FIVE_SEATS;
        cluster.elect(manager);
        cluster.connect();
        cluster.pass(20_000);
        cluster.dialled.clear();
        cluster.pass(100_000);
        assertThat(cluster.links).extracting(link -> link.address).containsExactlyInAnyOrder(manager, first, second);
        assertThat(cluster.dialled).isEmpty();
    }

    @Test
    void aDeadSeatIsPassedOverUntilItIsBack() {
        cluster.seats = FIVE_SEATS;
        cluster.dead.add(B);
        cluster.connect();
        cluster.pass(120_000);
        assertThat(cluster.links).extracting(link -> link.address).containsExactlyInAnyOrder(A, C, "d:1");
        assertThat(Collections.frequency(cluster.dialled, B)).isLessThan(15);
        cluster.dead.clear();
        cluster.pass(60_000);
        assertThat(cluster.links).extracting(link -> link.address).containsExactlyInAnyOrder(A, B, C);
    }

    @Test
    void aCrowdNeedsNoHandshakeWhenTheLockManagerDies() {
        var unused = write(oneOfACrowd());
        cluster.nextCall();
        cluster.kill(A);
        cluster.pass(500);
        cluster.elect(B);
        long elected = cluster.millis();
        assertThat(cluster.nextCall().node()).isEqualTo(B);
        assertThat(cluster.millis() - elected).isLessThan(3);
        assertThat(cluster.dialled).containsExactly(A);
        assertThat(cluster.attaches).isZero();
    }

    @Test
    void aCrowdPingsLittleAndDialsOnlyTheWinnerWhenTheLockManagerFreezes() {
        cluster.seats = FIVE_SEATS;
        var unused = write(oneOfACrowd());
        cluster.nextCall();
        cluster.pass(1000);
        assertThat(cluster.pings).isBetween(1, 3);
        cluster.frozen.add(A);
        cluster.pass(800);
        cluster.elect("e:1");
        long elected = cluster.millis();
        assertThat(cluster.nextCall().node()).isEqualTo("e:1");
        assertThat(cluster.millis() - elected).isLessThan(3);
        assertThat(cluster.dialled).containsExactly("e:1");
    }

    @Test
    void aCrowdLooksFurtherAtOnceWhenTheSuccessorDiesToo() {
        var unused = write(oneOfACrowd());
        cluster.nextCall();
        cluster.kill(A);
        cluster.kill(B);
        cluster.elect(C);
        long elected = cluster.millis();
        assertThat(cluster.nextCall().node()).isEqualTo(C);
        assertThat(cluster.millis() - elected).isLessThan(3);
    }

    @Test
    void aHandshakeThatWaitsItsTurnIsNotAbandoned() {
        cluster.handshaking = true;
        cluster.frozen.add(A);
        cluster.connect();
        cluster.pass(9000);
        assertThat(cluster.dialled).hasSize(1);
        cluster.pass(3000);
        assertThat(cluster.dialled).hasSize(2);
    }

    @Test
    void aFullNodeIsAskedLessAndLessOften() {
        cluster.frozen.add(A);
        cluster.connect();
        for (int passed = 0; passed < 5000; passed++) {
            cluster.links.forEach(link -> link.deliver(new Reply.Rejected(ErrorCode.OVERLOADED, "full")));
            cluster.pass(1);
        }
        assertThat(cluster.dialled).hasSizeBetween(5, 14);
    }

    @Test
    void inALongOutageClientsDialLessOftenAndNotTogether() {
        cluster.dead.addAll(List.of(A, B, C));
        IntStream.range(0, 100).forEach(client -> Twinlog.options(A).connect(cluster));
        cluster.pass(60_000);
        for (int tenth = 0; tenth < 20; tenth++) {
            cluster.dialled.clear();
            cluster.pass(100);
            assertThat(cluster.dialled).hasSizeBetween(1, 30);
        }
    }

    @Test
    void aNameThatLedToAnotherSeatIsDialledAgain() {
        cluster.elect(B);
        cluster.misdirected.put(B, C);
        Twinlog db = cluster.connect();
        var unused = write(db);
        cluster.pass(2000);
        cluster.misdirected.clear();
        cluster.pass(2000);
        assertThat(cluster.calls).extracting(ScriptedCluster.Received::node).containsExactly(B);
    }

    @Test
    void noSeatAnswersARequestThatWasMeantForAnother() {
        cluster.misdirected.put(B, C);
        var answer = cluster.connect().onNode(B).adminAsync("status", "{}");
        cluster.pass(100);
        assertThat(cluster.calls).isEmpty();
        assertThat(failure(answer)).hasMessageContaining("leads to the node " + C);
    }
}
