package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Access;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.ReplyCodec;
import io.twinlog.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client is sent nothing that its version of the protocol lacks. */
class ProtocolVersionTest extends EngineScenario {
    @ParameterizedTest
    @CsvSource({"6, 5, 11, 1", "7, 5, 11, 1", "7, 6, 11, 1"})
    void aWatchedDeleteComesInTheFormThatWasAgreed(int level, int version, byte tag, int tables) {
        restartWith(3, level);
        await(increment(db, "a", MEMORY));

        SimulatedNode node = follower();
        RawSession client = new RawSession(cluster, node, version, Access.OPEN);
        client.send(new Request.Call(1, 1000, 0, null, new Command.Watch(MEMORY, List.of(), null)));
        cluster.runFor(SECOND);

        run(steps -> steps.delete(MEMORY, id("a")));
        cluster.runFor(SECOND);

        assertThat(((Reply.Welcome) client.replies.getFirst()).version()).isEqualTo(version);
        assertThat(client.replies)
                .filteredOn(reply ->
                        reply instanceof Reply.Changes batch && !batch.changes().isEmpty())
                .map(ProtocolVersionTest::tagOf)
                .containsExactly(tag);
        assertThat(client.all(Reply.Clock.class)).isNotEmpty();
        assertThat(client.all(Reply.WatchedTable.class)).hasSize(tables);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void aClientOlderThanRelease07IsRefusedAndToldWhy(int version) {
        RawSession client = new RawSession(cluster, follower(), version, Access.OPEN);
        cluster.runFor(SECOND);

        assertThat(client.replies).singleElement().isInstanceOfSatisfying(Reply.Rejected.class, rejected -> {
            assertThat(rejected.code()).isEqualTo(ErrorCode.INCOMPATIBLE);
            assertThat(rejected.message())
                    .contains("versions 5 to ", "the client 1 to " + version, "upgrade the client to 0.7.0");
        });
    }

    private static byte tagOf(Reply reply) {
        ByteSink out = new ByteSink();
        ReplyCodec.write(reply, out);
        return out.array()[0];
    }
}
