package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Access;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Version;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One credential takes all that a limit allows, and another still gets in. */
class PlacesTest extends EngineScenario {
    private RawSession as(String credential) {
        return RawSession.onWorker(cluster, manager(), 0, Access.unchecked(credential));
    }

    private Reply ask(String credential, Command command) {
        RawSession session = as(credential).attach(credential.hashCode());
        return session.ask(session.call(1000, command));
    }

    private void repeat(RawSession session, Command command, int times) {
        session.replies.clear();
        session.send(many(times, _ -> session.call(60_000, command)));
        cluster.await("the answers", () -> session.all(Reply.Done.class).size() == times);
    }

    private void assertOnlyTheGreedyIsRefused(Command command, ErrorCode code) {
        assertThat(ask("greedy", command))
                .isInstanceOfSatisfying(
                        Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(code));
        assertThat(ask("modest", command)).isInstanceOf(Reply.Done.class);
    }

    @Test
    void clients() {
        RawSession greedy = as("greedy");
        greedy.send(many(30_001, number -> new Request.Attach(number + 1, 1)));
        cluster.await("a refusal", () -> !greedy.all(Reply.Detached.class).isEmpty());

        assertThat(ask("modest", new Command.ReadSchema())).isInstanceOf(Reply.Done.class);
    }

    @Test
    void watches() {
        Command watch = new Command.Watch(MEMORY, List.of(), null);
        for (int i = 0; i < Limits.WATCHES_PER_NODE / Limits.WATCHES_PER_CONNECTION; i++) {
            repeat(as("greedy"), watch, Limits.WATCHES_PER_CONNECTION);
        }

        assertOnlyTheGreedyIsRefused(watch, ErrorCode.OVERLOADED);
    }

    @Test
    void leases() {
        Command grant = new Command.GrantLease(Limits.LEASE_MAX_TTL_MS);
        repeat(as("greedy").attach(1), grant, Limits.LEASES);

        assertOnlyTheGreedyIsRefused(grant, ErrorCode.TOO_LARGE);
    }

    @Test
    void callsThatWaitForTheChangeLog() {
        cluster.await("a change log", () -> manager().node().disk().changeLog().hasBegun());
        Version now = await(increment(db, "a", DISK)).version();
        Version later = new Version(now.epoch(), now.position() + 1_000_000);
        for (RawSession greedy : many(2, _ -> as("greedy"))) {
            greedy.send(many(600, _ -> greedy.call(1000, changesBetween(now, later))));
            cluster.runFor(SECOND / 10);
        }

        assertOnlyTheGreedyIsRefused(changesBetween(now, now), ErrorCode.OVERLOADED);
    }

    private static Command changesBetween(Version after, Version until) {
        return new Command.ReadChanges(List.of(DISK), List.of(), after, until, HistoryPosition.UNKNOWN);
    }
}
