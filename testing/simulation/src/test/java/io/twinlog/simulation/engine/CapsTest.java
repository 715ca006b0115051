package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Columns;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.ports.Access;
import io.twinlog.ports.Caps;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.Wire;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one credential can take from the others, with an operator's caps and without. */
class CapsTest extends EngineScenario {
    private static final int LONG_MS = 60_000;

    private RawSession session(long clientId, String credential, Caps caps) {
        return new RawSession(cluster, manager(), Wire.HIGHEST_VERSION, new Access.Unchecked(credential, caps))
                .attach(clientId);
    }

    private static Reply ask(RawSession session, Consumer<Steps> writer) {
        return session.ask(session.call(LONG_MS, steps(writer)));
    }

    @Test
    void allConnectionsOfACredentialShareItsRateAndHoldUpNoOther() {
        Caps caps = new Caps(500, 0);
        List<RawSession> capped = many(4, number -> session(100 + number, "capped", caps));
        Steps put = steps(steps -> steps.put(MEMORY, id("a")));
        capped.forEach(session -> session.send(many(1000, _ -> session.call(LONG_MS, put))));
        var others = allOf(many(5000, _ -> increment(db, "b", MEMORY)));
        cluster.runFor(2 * SECOND);
        assertThat(capped)
                .flatMap(session -> session.all(Reply.Done.class))
                .size()
                .isBetween(990, 1060);
        assertThat(capped).allMatch(session -> session.all(Reply.Done.class).size() > 200);
        assertThat(others).isCompleted();
    }

    @Test
    void aTableGrowsOnlyToTheCapOfWhoeverWritesIt() {
        create(counters(memoryTable("other")));
        RawSession capped = session(100, "capped", new Caps(0, 1 << 20));
        byte[] data = new byte[10_000];
        var replies = many(
                150,
                number -> ask(
                        capped,
                        steps -> steps.put(MEMORY, id(numbered(number)).and("data", data))
                                .quiet()));
        assertThat((Reply.Failed) replies.getLast()).returns(ErrorCode.MEMORY_FULL, Reply.Failed::code);
        assertThat(ids(Scan.of(MEMORY)))
                .hasSameSizeAs(capped.all(Reply.Done.class))
                .hasSizeBetween(85, 105);

        Reply mixed = ask(
                capped,
                steps -> List.of(DISK, MEMORY)
                        .forEach(table -> steps.put(table, id("new").and("data", new byte[30_000]))));
        assertThat(mixed).isInstanceOf(Reply.Failed.class);
        assertThat(List.of(
                        ask(capped, steps -> steps.put(MEMORY, id(numbered(0)).and("data", data))),
                        ask(capped, steps -> steps.delete(MEMORY, id(numbered(1)))),
                        ask(capped, steps -> steps.put("other", id("a").and("data", data)))))
                .hasOnlyElementsOfType(Reply.Done.class);
        run(steps -> steps.put(MEMORY, id("uncapped").and("data", new byte[100_000])));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsThatMoveFromAnotherTableCountAgainstTheCap(boolean alsoWritesDisk) {
        create(counters(memoryTable("archive")));
        RawSession capped = session(100, "capped", new Caps(0, 1 << 20));
        for (String key : many(30, EngineScenario::numbered)) {
            Columns row = id(key).and("data", new byte[100_000]);
            assertThat(ask(capped, steps -> steps.put(MEMORY, row))).isInstanceOf(Reply.Done.class);
            ask(capped, steps -> {
                steps.delete(alsoWritesDisk ? DISK : MEMORY, id("absent"));
                steps.delete(MEMORY, id(key)).quiet();
                steps.put("archive", row);
            });
            run(steps -> steps.delete(MEMORY, id(key)));
        }
        assertThat(ids(Scan.of("archive"))).hasSizeBetween(8, 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTransactionMayFillEachOfItsTablesToTheCap(boolean alsoWritesDisk) {
        create(counters(memoryTable("other")));
        Reply reply = ask(session(100, "capped", new Caps(0, 1 << 20)), steps -> {
            steps.delete(alsoWritesDisk ? DISK : MEMORY, id("absent"));
            for (String key : many(8, EngineScenario::numbered)) {
                List.of(MEMORY, "other").forEach(table -> steps.put(table, id(key).and("data", new byte[100_000])));
            }
        });
        assertThat(reply).isInstanceOf(Reply.Done.class);
    }

    /** The rows' blocks are a twentieth larger than their bytes, and 102 of them fit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsOnTheirWayToTheDiskCountAgainstTheCap(boolean besideMemoryWrites) {
        Caps caps = new Caps(0, 1 << 20);
        List<RawSession> capped = many(4, number -> session(100 + number, "capped", caps));
        hangFlushes(2 * SECOND);
        for (int number = 0; number < 400; number++) {
            RawSession session = capped.get(number % capped.size());
            Steps steps = new Steps();
            steps.put(MEMORY, id(numbered(number)).and("data", new byte[9_750]));
            if (number < 80 || !besideMemoryWrites) {
                steps.put(DISK, id(numbered(number)));
            }
            session.send(List.of(session.call(LONG_MS, steps)));
            cluster.runFor(MILLISECOND);
        }
        cluster.runFor(5 * SECOND);
        assertThat(ids(Scan.of(MEMORY))).hasSizeBetween(95, 102);

        run(steps ->
                many(400, number -> steps.delete(MEMORY, id(numbered(number))).quiet()));
        assertThat(ask(capped.getFirst(), steps -> steps.put(MEMORY, id("a").and("data", new byte[1_000_000]))))
                .isInstanceOf(Reply.Done.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void openTransactionsDoNotPassTheCapTogether(boolean alsoWritesDisk) {
        RawSession capped = session(100, "capped", new Caps(0, 1 << 20));
        for (int number = 1; number <= 30; number++) {
            Columns row = id(numbered(number)).and("data", new byte[100_000]);
            assertThat(askPart(capped, number, Command.Ending.CONTINUE, steps -> steps.put(MEMORY, row)))
                    .isInstanceOf(Reply.Done.class);
        }
        var commits = many(
                30,
                number -> askPart(
                        capped,
                        number + 1,
                        Command.Ending.COMMIT,
                        steps -> steps.put(alsoWritesDisk ? DISK : MEMORY, id("last"))));

        assertThat(ids(Scan.of(MEMORY))).filteredOn(key -> !key.equals("last")).hasSize(10);
        assertThat((Reply.Failed) commits.getLast()).returns(ErrorCode.MEMORY_FULL, Reply.Failed::code);
        assertThat(status(manager()).locks()).isZero();
    }

    private static Reply askPart(RawSession session, int transaction, Command.Ending ending, Consumer<Steps> writer) {
        var program = new Command.ProgramRef(0, steps(writer).toProgram());
        return session.ask(session.call(
                LONG_MS,
                new Command.Part(transaction, 1, ending == Command.Ending.CONTINUE, ending, program, new byte[0])));
    }

    @Test
    void callsThatAreSentAgainRunAtTheRateAndInTheirOrder() {
        Reply.Attached first =
                session(100, "capped", Caps.NONE).all(Reply.Attached.class).getFirst();
        reset();
        RawSession capped = session(100, "capped", new Caps(10, 0));
        var firstSent = new Request.FirstSent(first.session(), first.diskPosition());
        Command put =
                capped.call(LONG_MS, steps(steps -> steps.put(DISK, id("a")))).command();
        capped.send(many(60, number -> new Request.Call(number + 1, 4000, 0, firstSent, put)));
        cluster.runFor(2 * SECOND);
        assertThat(capped.all(Reply.Done.class)).hasSizeBetween(19, 23);
        cluster.runFor(3 * SECOND);
        assertThat(capped.all(Reply.Done.class))
                .extracting(Reply.Done::sequence)
                .hasSizeBetween(39, 43)
                .isSorted();
    }

    /** Each count takes about 10 ms of the node's one processor. */
    @Test
    void aCommitWaitsForAboutOneOfAnotherCredentialsLongRuns() {
        load(50_000, (steps, number) -> steps.put(MEMORY, id(numbered(number))).quiet());
        List<RawSession> greedy = many(10, number -> session(100 + number, "greedy", Caps.NONE));
        RawSession modest = session(99, "modest", Caps.NONE);
        manager().setNanosPerRow(200);
        greedy.forEach(session ->
                session.send(many(30, _ -> session.call(LONG_MS, steps(steps -> steps.count(Scan.of(MEMORY)))))));
        long start = cluster.world().now();
        assertThat(many(30, _ -> ask(modest, steps -> steps.put(MEMORY, id("a")))))
                .hasOnlyElementsOfType(Reply.Done.class);
        assertThat((cluster.world().now() - start) / 30).isLessThan(15 * MILLISECOND);
    }

    @Test
    void aColdReadDoesNotWaitBehindAnotherCredentialsColdReads() {
        load(
                30_000,
                (steps, number) -> steps.put(DISK, row(numbered(number), 1)).quiet());
        reset();
        RawSession greedy = session(100, "greedy", Caps.NONE);
        RawSession modest = session(101, "modest", Caps.NONE);
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.setSlowness(200 * MILLISECOND)));
        greedy.send(many(
                200,
                call -> greedy.call(
                        LONG_MS,
                        steps(steps -> many(
                                100,
                                row -> steps.get(DISK, id(numbered(100 * call + row)))
                                        .quiet())))));
        cluster.runFor(20 * MILLISECOND);
        assertThat(ask(modest, steps -> steps.get(DISK, id(numbered(29_999))))).isInstanceOf(Reply.Done.class);
        assertThat(greedy.all(Reply.Done.class).size()).isLessThan(100);
    }
}
