package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Access;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Identities;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.wire.ReplyCodec;
import io.twinlog.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client is sent nothing that its version of the protocol lacks. */
class ProtocolVersionTest extends EngineScenario {
    @ParameterizedTest
    @CsvSource({"4, 4, 11, 1", "5, 4, 11, 1", "5, 5, 11, 1"})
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
    @ValueSource(ints = {1, 2, 3})
    void aClientOlderThanRelease05IsRefusedAndToldWhy(int version) {
        RawSession client = new RawSession(cluster, follower(), version, Access.OPEN);
        cluster.runFor(SECOND);

        assertThat(client.replies).singleElement().isInstanceOfSatisfying(Reply.Rejected.class, rejected -> {
            assertThat(rejected.code()).isEqualTo(ErrorCode.INCOMPATIBLE);
            assertThat(rejected.message())
                    .contains("versions 4 to ", "the client 1 to " + version, "upgrade the client to 0.5.0");
        });
    }

    @ParameterizedTest
    @CsvSource({"4, 5, false", "5, 4, false", "5, 5, true"})
    void schemasHaveIdentitiesOnlyFromVersion5(int level, int version, boolean identified) {
        restartWith(3, level);
        RawSession client = new RawSession(cluster, manager(), version, Access.OPEN).attach(7);
        await(db.tables().dropAsync(DISK));
        Reply.Done read = (Reply.Done) client.ask(client.call(1000, new Command.ReadSchema()));

        assertThat(List.of(
                        client.all(Reply.SchemaChanged.class).getLast().schema().identities(),
                        client.all(Reply.SchemaEdited.class).getLast().edit().identities()))
                .allMatch(sent -> sent.equals(Identities.NONE) != identified);
        assertThat(Schema.read(new ByteSource(read.result())).identities()).isEqualTo(Identities.NONE);
    }

    private static byte tagOf(Reply reply) {
        ByteSink out = new ByteSink();
        ReplyCodec.write(reply, out);
        return out.array()[0];
    }
}
