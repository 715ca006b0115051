package io.twinlog.simulation.engine;

import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MICROSECOND;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static java.util.stream.Collectors.averagingLong;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.ports.Access;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Network;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose calls run, in what order, and which never do. */
class FairnessTest extends EngineScenario {
    private static final int LONG_MS = 60_000;
    private static final byte[] MEBIBYTE = new byte[1 << 20];

    private static Steps addOne(String id) {
        return steps(steps -> steps.add(MEMORY, id(id), "count", value(1)).quiet());
    }

    @Test
    void aCallThatDiedInTheSocketIsRefusedAndNeverRuns() {
        RawSession client = new RawSession(cluster, manager()).attach(77);
        long madeAt = client.all(Reply.Clock.class).getFirst().nodeMicros();
        cluster.runFor(310 * MILLISECOND);

        client.send(new Request.SentAt(madeAt));
        Reply dead = client.ask(client.call(300, addOne("a")));
        Reply deadOnDisk = client.ask(client.call(300, steps(steps -> steps.put(DISK, row("a", 1)))));
        Reply alive = client.ask(client.call(1000, addOne("b")));

        assertThat(List.of(dead, deadOnDisk))
                .allMatch(reply -> reply instanceof Reply.Failed failed && failed.code() == ErrorCode.TIMED_OUT);
        assertThat(alive).isInstanceOf(Reply.Done.class);
        assertThat(List.of(count(MEMORY, "a"), count(DISK, "a"), count(MEMORY, "b")))
                .containsExactly(0L, 0L, 1L);
    }

    @Test
    void callsThatDieWhileTheLogIsStuckAreRefusedAndNeverRun() {
        SimulatedNode manager = manager();
        RawSession client = new RawSession(cluster, manager).attach(77);
        cluster.nodesExcept(List.of(manager)).forEach(SimulatedNode::pause);
        client.send(many(
                3,
                number -> client.call(
                        LONG_MS,
                        steps(steps -> steps.put(MEMORY, id("large" + number).and("data", MEBIBYTE))))));
        cluster.runFor(10 * MILLISECOND);

        client.send(many(1000, _ -> client.call(50, addOne("a"))));
        cluster.runFor(100 * MILLISECOND);
        cluster.nodes().forEach(SimulatedNode::resume);
        cluster.await("all are answered", () -> client.all(Reply.Failed.class).size() == 1000);

        assertThat(client.all(Reply.Failed.class)).allMatch(refusal -> refusal.code() == ErrorCode.TIMED_OUT);
        assertThat(count(MEMORY, "a")).isZero();
    }

    @Test
    void aResentCallThatHadCommittedIsAnsweredHoweverLateItIs() {
        RawSession first = new RawSession(cluster, manager()).attach(77);
        Request.Call call = first.call(300, addOne("a"));
        Reply.Done done = (Reply.Done) first.ask(call);
        Reply.Attached attached = first.all(Reply.Attached.class).getFirst();

        RawSession second = new RawSession(cluster, manager());
        second.send(new Request.Attach(77, 2));
        cluster.runFor(SECOND);
        second.send(new Request.SentAt(second.all(Reply.Clock.class).getFirst().nodeMicros()));
        Request.FirstSent firstSent = new Request.FirstSent(attached.session(), attached.diskPosition());
        Reply again = second.ask(new Request.Call(call.sequence(), 300, 0, firstSent, call.command()));

        assertThat((Reply.Done) again).returns(done.position(), Reply.Done::position);
        assertThat(count(MEMORY, "a")).isOne();
    }

    @Test
    void oneClientsCallsRunInTheOrderInWhichTheyWereSent() {
        RawSession client = new RawSession(cluster, manager()).attach(77);
        var _ = many(4, _ -> cluster.connect()).stream()
                .flatMap(rival -> many(500, _ -> increment(rival, "a", MEMORY)).stream())
                .toList();

        client.send(many(3000, _ -> client.call(LONG_MS, addOne("a"))));
        cluster.await(
                "all are answered",
                () -> client.replies.size() > 3000
                        && client.all(Reply.Done.class).size() == 3000);

        assertThat(client.all(Reply.Done.class).stream().sorted(Comparator.comparingLong(Reply.Done::position)))
                .extracting(Reply.Done::sequence)
                .isSorted();
    }

    @Test
    void aMemoryWriteDoesNotOvertakeTheMixedOneBeforeIt() {
        RawSession client = new RawSession(cluster, manager()).attach(77);
        Steps mixed = steps(steps -> {
            steps.put(DISK, row("a", 1));
            steps.put(MEMORY, row("a", 1));
        });

        client.send(client.call(LONG_MS, mixed), client.call(LONG_MS, steps(steps -> steps.put(MEMORY, row("a", 2)))));
        cluster.await("both are answered", () -> client.all(Reply.Done.class).size() == 2);

        assertThat(count(MEMORY, "a")).isEqualTo(2);
    }

    @Test
    void aGreedyClientDoesNotKeepAnotherWaiting() {
        RawSession greedy = new RawSession(cluster, manager()).attach(77);
        RawSession modest = new RawSession(cluster, manager()).attach(78);

        greedy.send(many(3000, _ -> greedy.call(LONG_MS, addOne("a"))));
        Reply.Done done = (Reply.Done) modest.ask(modest.call(LONG_MS, addOne("a")));
        cluster.await("all are answered", () -> greedy.all(Reply.Done.class).size() == 3000);

        assertThat(greedy.all(Reply.Done.class))
                .filteredOn(other -> other.position() < done.position())
                .hasSizeLessThanOrEqualTo(256);
    }

    @Test
    void aCredentialGainsNothingFromManyConnections() {
        List<RawSession> greedy = many(20, number -> sessionOf("greedy").attach(100 + number));
        RawSession other = sessionOf("other").attach(78);
        greedy.forEach(session -> session.send(many(1000, _ -> session.call(LONG_MS, addOne("a")))));
        other.send(many(1000, _ -> other.call(LONG_MS, addOne("a"))));
        cluster.await("the other's answers", () -> other.all(Reply.Done.class).size() == 1000);
        List<Reply.Done> answers = other.all(Reply.Done.class);
        assertThat(answers.getLast().position() - answers.getFirst().position())
                .as("commits of both, while one made 1,000")
                .isBetween(1700L, 2300L);
    }

    private RawSession sessionOf(String credential) {
        return new RawSession(cluster, manager(), Wire.HIGHEST_VERSION, Access.unchecked(credential));
    }

    @Test
    void anAttachThatAFollowerRefusedIsGrantedOnceItLeads() {
        List<RawSession> waiting = cluster.nodesExcept(List.of(manager())).stream()
                .map(follower -> new RawSession(cluster, follower))
                .toList();
        waiting.forEach(session -> session.send(new Request.Attach(77, 1)));
        cluster.runFor(SECOND);
        manager().kill();
        cluster.runFor(2 * SECOND);
        assertThat(waiting)
                .flatMap(session -> session.all(Reply.Attached.class))
                .hasSize(1);
    }

    @Test
    void aRenewalPassesItsClientsBacklog() {
        load(10_000, (steps, number) -> steps.put(MEMORY, id(numbered(number))));
        RawSession client = new RawSession(cluster, manager()).attach(77);
        Reply.Done granted = (Reply.Done) client.ask(client.call(LONG_MS, new Command.GrantLease(1000)));
        Steps scan = steps(steps -> steps.scan(Scan.of(MEMORY).limit(5000)).quiet());

        cluster.network().setWeather(new Network.Weather(20 * MICROSECOND, 0, 0, 0));
        client.send(many(500, _ -> client.call(LONG_MS, scan)));
        LeaseId lease = new LeaseId(new Version(granted.epoch(), granted.position()));
        Reply renewed = client.ask(client.call(LONG_MS, new Command.RenewLease(lease)));

        assertThat(renewed).isInstanceOf(Reply.Done.class);
        assertThat(client.replies.indexOf(renewed)).isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShortCallDoesNotWaitForARoundOfLongOnes(boolean asReads) {
        load(10_000, (steps, number) -> steps.put(MEMORY, id(numbered(number))));
        Prepared scan = steps(steps ->
                        many(7, _ -> steps.scan(Scan.of(MEMORY).limit(10_000)).quiet()))
                .prepare();
        Prepared get = steps(steps -> steps.get(MEMORY, id("a"))).prepare();
        SimulatedNode manager = manager();
        List<Twinlog> crowd = many(40, _ -> connectWithoutRetries());
        crowd.forEach(client -> await(call(client, scan, manager, asReads)));
        Twinlog modest = connectWithoutRetries();
        await(call(modest, get, manager, asReads));
        // A simulated scan takes no time, so a slow answer would count as dozens of them.
        cluster.network().setWeather(new Network.Weather(20 * MICROSECOND, 0, 0, 0));

        List<Long> runsUntilAnswer = many(5, _ -> {
            manager.pause();
            var scans = crowd.stream()
                    .flatMap(client -> many(3, _ -> call(client, scan, manager, asReads)).stream())
                    .toList();
            cluster.runFor(5 * MILLISECOND);
            long runs = resumeAndCountRunsUntil(call(modest, get, manager, asReads), manager);
            await(allOf(scans));
            return runs;
        });

        assertThat(runsUntilAnswer).allMatch(runs -> runs >= 1 && runs <= 14);
        assertThat(runsUntilAnswer.stream().collect(averagingLong(runs -> runs)))
                .isLessThanOrEqualTo(11);
    }

    private long resumeAndCountRunsUntil(CompletableFuture<Result> answer, SimulatedNode paused) {
        cluster.runFor(5 * MILLISECOND);
        assertThat(answer).isNotDone();
        long before = status(paused).totals().reads();
        paused.resume();
        assertThat(cluster.world().runUntil(answer::isDone, SECOND)).isTrue();
        long runs = status(paused).totals().reads() - before;
        await(answer);
        return runs;
    }

    private static CompletableFuture<Result> call(
            Twinlog client, Prepared program, SimulatedNode manager, boolean asRead) {
        return asRead
                ? client.onNode(manager.seat().address()).reads().runAsync(program, Arguments.none())
                : client.runAsync(program, Arguments.none());
    }
}
