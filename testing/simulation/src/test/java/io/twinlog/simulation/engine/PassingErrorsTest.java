package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.ports.Access;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What has been accepted is not refused later, when it has to be sent again. */
class PassingErrorsTest extends EngineScenario {
    private static final class NoRights implements Access {
        @Override
        public String principal() {
            return "";
        }

        @Override
        public boolean isAdmin() {
            return false;
        }

        @Override
        public boolean mayRead(String table) {
            return false;
        }

        @Override
        public void check(Program program) {
            throw ErrorCode.FORBIDDEN.failure("the right has gone");
        }

        @Override
        public void check(Command command) {
            if (command instanceof Command.DropTable) {
                throw ErrorCode.FORBIDDEN.failure("the right has gone");
            }
        }

        @Override
        public void close() {}
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aResentWriteLearnsItsOutcomeThoughItsRightHasGone(boolean prepared) {
        Program program = steps(steps -> steps.put(DISK, id("a"))).toProgram();
        RawSession before = new RawSession(cluster, manager()).attach(100);
        Reply.Attached first = before.all(Reply.Attached.class).getFirst();
        before.send(new Request.Prepare(1, program));
        Request.Call put =
                before.call(4000, prepared ? new Command.ProgramRef(1, null) : new Command.ProgramRef(0, program));
        assertThat(before.ask(put)).isInstanceOf(Reply.Done.class);
        reset();
        RawSession after = new RawSession(cluster, manager(), Wire.HIGHEST_VERSION, new NoRights()).attach(100);
        after.send(new Request.Prepare(1, program));
        var sent = new Request.FirstSent(first.session(), first.diskPosition());

        assertThat(after.ask(new Request.Call(1, 4000, 0, sent, put.command()))).isInstanceOf(Reply.Done.class);
        assertThat(after.ask(new Request.Call(2, 4000, 0, sent, put.command())))
                .isInstanceOfSatisfying(
                        Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(ErrorCode.FORBIDDEN));
        assertThat(after.ask(new Request.Call(3, 4000, 0, sent, new Command.DropTable(DISK))))
                .isInstanceOfSatisfying(
                        Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(ErrorCode.FORBIDDEN));
    }

    @Test
    void aWatchThatMovesToAFullConnectionGoesOnElsewhere() {
        SimulatedNode node = follower();
        Twinlog client =
                cluster.connect(options -> options.readFrom(List.of(node.seat().address())));
        List<WatchEvent> events = new ArrayList<>();
        await(client.watchAsync(MEMORY, List.of(), null, events::add));
        for (SimulatedNode other : cluster.nodesExcept(List.of(node))) {
            Twinlog there = client.onNode(other.seat().address());
            await(allOf(many(Limits.WATCHES_PER_CONNECTION, _ -> there.watchAsync(MEMORY, List.of(), null, _ -> {}))));
        }
        node.kill();
        node.start();
        cluster.awaitReady(cluster.nodes());
        cluster.runFor(5 * SECOND);

        assertThat(events).noneMatch(WatchEvent.Ended.class::isInstance);
        await(increment(db, "a", MEMORY));
        cluster.await(
                "the change",
                () -> events.stream()
                        .anyMatch(event -> event instanceof WatchEvent.Changes batch
                                && !batch.changes().isEmpty()));
    }
}
