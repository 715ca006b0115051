package io.twinlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MirrorDeadlineTest extends ScriptedTest {
    @Test
    void openingEndsByItsDeadlineIfTheWatchNeverReachesTheListing() {
        CompletableFuture<Mirror> mirror = cluster.connect().mirrorAsync("memory", List.of());
        cluster.nextCall().done(1, 10, cluster.schema.encode());
        cluster.nextCall().done(10);
        ByteSink page = new ByteSink();
        Results.writeRows(page, 0, MEMORY.id(), List.of(), false);
        cluster.nextCall().done(1, 11, page.toByteArray());
        cluster.pass(1);
        cluster.frozen.addAll(List.of(ScriptedCluster.A, ScriptedCluster.B, ScriptedCluster.C));

        cluster.pass(9_900);
        assertThat(mirror).isNotDone();
        cluster.pass(200);
        assertThat(mirror).isDone();
        assertThat(failure(mirror)).isInstanceOf(TwinlogException.Refused.class);
    }

    @Test
    void aVeryShortTimeoutStillWaitsForTheWatchsNextWord() {
        CompletableFuture<Mirror> mirror =
                cluster.connect().withTimeout(Duration.ofMillis(50)).mirrorAsync("memory", List.of());
        cluster.nextCall().done(1, 10, cluster.schema.encode());
        ScriptedCluster.Received watch = cluster.nextCall();
        watch.done(10);
        ByteSink page = new ByteSink();
        Results.writeRows(page, 0, MEMORY.id(), List.of(), false);
        cluster.nextCall().done(1, 11, page.toByteArray());

        cluster.pass(100);
        watch.link().reply(new Reply.Changes(watch.call().sequence(), MEMORY.id(), List.of(), new Version(1, 11)));

        assertThat(cluster.outcome(mirror).version()).isEqualTo(new Version(1, 11));
    }
}
