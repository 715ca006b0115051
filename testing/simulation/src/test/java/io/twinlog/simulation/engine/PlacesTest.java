package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Watch;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** Raw sessions confirm nothing, as if they had died. */
    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void roomForResults(String table) {
        List<Integer> sizes = List.of(1_000_000, 200_000, 40_000);
        sizes.forEach(size -> run(steps -> steps.put(MEMORY, id("s" + size).and("data", new byte[size]))));
        int clientId = 0;
        for (int size : sizes) {
            while (writeWithResult(as("greedy").attach(++clientId), table, size) instanceof Reply.Done) {
                assertThat(clientId).isLessThan(1000);
            }
        }

        assertThat(writeWithResult(as("modest").attach(-1), table, 1_000_000)).isInstanceOf(Reply.Done.class);
    }

    private static Reply writeWithResult(RawSession session, String table, int size) {
        return session.ask(session.call(5000, steps(steps -> {
            steps.get(MEMORY, id("s" + size));
            steps.put(table, id("a")).quiet();
        })));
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

    @Test
    void readsOfTheChangeLog() {
        cluster.await("a change log", () -> manager().node().disk().changeLog().hasBegun());
        List<Version> versions = many(50, _ -> await(increment(db, "a", DISK)).version());
        create(counters(diskTable("other")));
        cluster.runFor(SECOND);
        RawSession greedy = as("greedy");
        RawSession modest = as("modest");
        readOneByOne(greedy, versions);
        Command read = new Command.ReadChanges(
                List.of("other"), List.of(), versions.getFirst(), versions.getLast(), HistoryPosition.UNKNOWN);

        assertThat(modest.ask(modest.call(1000, read))).isInstanceOf(Reply.Done.class);
        assertThat(greedy.all(Reply.Done.class).size()).isLessThan(10);
        cluster.await("the rest", () -> greedy.all(Reply.Done.class).size() == 49);
    }

    @Test
    void aNodeThatHasTooManyReadsOfTheChangeLogIsNotUnavailable() {
        cluster.await("a change log", () -> follower().node().disk().changeLog().hasBegun());
        List<Version> versions = many(500, _ -> await(increment(db, "a", DISK)).version());
        cluster.runFor(SECOND);
        RawSession greedy = new RawSession(cluster, follower());
        readOneByOne(greedy, versions);
        while (greedy.all(Reply.Failed.class).isEmpty()) {
            int replies = greedy.replies.size();
            follower().disks().forEach(disk -> disk.hang(SECOND / 5, true));
            cluster.await("an answer", () -> greedy.replies.size() > replies);
        }

        assertThat(greedy.all(Reply.Failed.class)).allMatch(failed -> failed.code() == ErrorCode.OVERLOADED);
    }

    @Test
    void aWatchThatWaitsForItsTurnIsPausedAndNotCutOff() {
        // A node that has no change log yet turns the crowd away, and then has room for the watch.
        cluster.nodes()
                .forEach(node -> cluster.await(
                        "a change log", () -> node.node().disk().changeLog().hasBegun()));
        Version start = await(increment(db, "a", DISK)).version();
        Watch watch = await(connectWithoutRetries().watchAsync(List.of(DISK), null, _ -> {}));
        Command never = changesBetween(start, new Version(start.epoch(), start.position() + 1_000_000));
        List<RawSession> crowd = cluster.nodes().stream()
                .map(node -> new RawSession(cluster, node))
                .toList();
        for (int i = 0; i < 6; i++) {
            crowd.forEach(session -> session.send(many(200, _ -> session.call(10_000, never))));
            cluster.runFor(SECOND / 20);
        }
        await(increment(db, "a", DISK));
        cluster.runFor(SECOND);

        assertThat(watch.isPaused()).isTrue();
        cluster.await("its turn", () -> !watch.isPaused());
    }

    @Test
    void aWatchThatFillsAGapIsPausedWhileItsNodeAnswers() {
        Version start = await(increment(db, "a", DISK)).version();
        await(increment(db, "a", DISK));
        reset();
        await(increment(db, "a", DISK));
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.hang(SECOND / 2, true)));
        Watch watch = await(db.watchAsync(DISK, List.of(), start, _ -> {}));
        cluster.runFor(SECOND / 5);

        assertThat(watch.isPaused()).isTrue();
        cluster.await("the changes", () -> watch.isFollowing() && !watch.isPaused());
    }

    /** Each begins before the last, so no read serves two. */
    private static void readOneByOne(RawSession session, List<Version> versions) {
        List<Version> back = versions.reversed();
        session.send(many(back.size() - 1, i -> session.call(10_000, changesBetween(back.get(i + 1), back.get(i)))));
    }
}
