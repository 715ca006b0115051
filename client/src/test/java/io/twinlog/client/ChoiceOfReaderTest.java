package io.twinlog.client;

import static io.twinlog.client.ScriptedCluster.A;
import static io.twinlog.client.ScriptedCluster.B;
import static io.twinlog.client.ScriptedCluster.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.ScriptedCluster.Received;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Nodes that refuse, as removed seats do for ever, must not hide one that would serve. */
class ChoiceOfReaderTest extends ScriptedTest {
    private final Options options = Twinlog.options(A).timeout(Duration.ofSeconds(10));

    @Test
    void aStaleReadAsksEveryNodeBeforeItAsksOneAgain() {
        var unused = cluster.connect(options).staleReads().runAsync(READ, Arguments.none());

        assertThat(refuse(3, 600)).containsExactly(A, B, C);
        assertThat(refuse(3, 600)).containsExactlyInAnyOrder(A, B, C);
    }

    @Test
    void aWatchAsksEveryNodeBeforeItAsksOneAgain() {
        var unused = cluster.connect(options).watchAsync("memory", List.of(), null, event -> {});

        assertThat(refuse(3, 600)).startsWith(A).containsExactlyInAnyOrder(A, B, C);
        assertThat(refuse(3, 600)).containsExactlyInAnyOrder(A, B, C);
    }

    @Test
    void withoutRetriesAStaleReadFailsOnceEveryNodeHasRefused() {
        CompletableFuture<Result> read =
                cluster.connect(options.retryRefusals(false)).staleReads().runAsync(READ, Arguments.none());

        assertThat(refuse(3, 0)).containsExactly(A, B, C);

        assertThat(failure(read)).hasMessageContaining("scripted");
        assertThat(cluster.calls).isEmpty();
    }

    @Test
    void readsLeaveANodeOnProbation() {
        Twinlog db = cluster.connect(options);
        assertThat(readerOf(db)).isEqualTo(A);

        tellProbation(A, true);
        var unused = readerOf(db);
        assertThat(readerOf(db)).isNotEqualTo(A);

        tellProbation(A, false);
        assertThat(readerOf(db)).isEqualTo(A);
    }

    @Test
    void theyStayWithOneThatTheApplicationHasNamed() {
        Twinlog db = cluster.connect(options.readFrom(List.of(B, C)));
        assertThat(readerOf(db)).isEqualTo(B);

        tellProbation(B, true);

        assertThat(List.of(readerOf(db), readerOf(db))).containsOnly(B);
    }

    private void tellProbation(String node, boolean lasts) {
        cluster.links.stream()
                .filter(link -> link.address.equals(node))
                .forEach(link -> link.reply(new Reply.Probation(lasts)));
        cluster.pass(1);
    }

    private String readerOf(Twinlog db) {
        var unused = db.staleReads().runAsync(READ, Arguments.none());
        Received call = cluster.nextCall();
        call.fail(ErrorCode.BAD_REQUEST);
        return call.node();
    }

    /** Refuses the next calls, each after a while, and returns the nodes that had them. */
    private List<String> refuse(int calls, long afterMillis) {
        List<String> asked = new ArrayList<>();
        while (asked.size() < calls) {
            Received call = cluster.nextCall();
            asked.add(call.node());
            cluster.pass(afterMillis);
            call.fail(ErrorCode.UNAVAILABLE);
        }
        return asked;
    }
}
