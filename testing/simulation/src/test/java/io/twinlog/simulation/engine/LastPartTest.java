package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Committed;
import io.twinlog.client.Steps;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The last part of a transaction commits in the step in which it takes its locks, and must be serializable. */
class LastPartTest extends EngineScenario {
    @Test
    void itWritesTheRowsThatItReadAndThenLetsThemGo() {
        OpenTransaction open = begin();
        await(open.tx().getAsync(MEMORY, id("a")));
        open.tx().add(MEMORY, id("a"), "count", 1);

        await(open.commit());

        assertThat(open.attempts()).isOne();
        assertThat(count(MEMORY, "a")).isOne();
        assertNothingIsLocked();
    }

    @Test
    void itWaitsForAnOlderReaderOfARowThatItWrites() {
        OpenTransaction older = begin();
        OpenTransaction younger = begin();
        await(older.tx().getAsync(MEMORY, id("a")));
        await(younger.tx().getAsync(MEMORY, id("a")));
        younger.tx().add(MEMORY, id("a"), "count", 1);

        CompletableFuture<Committed<Boolean>> commit = younger.commit();
        assertWaits(commit);
        await(older.commit());

        await(commit);
        assertThat(count(MEMORY, "a")).isOne();
    }

    @Test
    void itDoesNotCommitOnceAnOlderOneHasTakenItsLocks() {
        OpenTransaction older = begin();
        OpenTransaction younger = begin();
        await(older.tx().getAsync(MEMORY, id("c")));
        await(younger.tx().getAsync(MEMORY, id("a")));
        older.tx().add(MEMORY, id("a"), "count", 1);
        await(older.commit());
        younger.tx().add(MEMORY, id("b"), "count", 1);

        var _ = younger.commit();

        cluster.await("it is tried again", () -> younger.attempts() == 2);
        assertThat(count(MEMORY, "b")).isZero();
    }

    @Test
    void itDoesNotCommitIfItLosesItsLocksWhileItWaitsForTheDisk() {
        OpenTransaction older = begin();
        OpenTransaction younger = begin();
        await(older.tx().getAsync(MEMORY, id("c")));
        await(younger.tx().getAsync(MEMORY, id("a")));
        manager().tableDisk().hang(500 * MILLISECOND, true);
        Steps last = steps(steps -> {
            steps.get(DISK, id("not cached"));
            steps.put(MEMORY, row("b", 1));
        });
        younger.tx().runAtCommit(last.prepare(), Arguments.of());
        CompletableFuture<Committed<Boolean>> commit = younger.commit();
        assertWaits(commit);

        older.tx().add(MEMORY, id("a"), "count", 1);
        await(older.commit());

        cluster.await("it ends or is tried again", () -> commit.isDone() || younger.attempts() == 2);
        assertThat(count(MEMORY, "b")).isZero();
    }

    @Test
    void oneThatFailsLetsItsLocksGo() {
        OpenTransaction open = begin();
        await(open.tx().getAsync(MEMORY, id("a")));
        open.tx()
                .runAtCommit(
                        steps(steps -> steps.update(MEMORY, row("a", 1)).expect(with("count", 5)))
                                .prepare(),
                        Arguments.of());

        assertFails(open.commit(), ErrorCode.CONDITION_FAILED);

        cluster.runFor(MILLISECOND);
        assertNothingIsLocked();
    }

    @Test
    void itDoesNotOvertakeThePartThatWasSentWithIt() {
        RawSession client = new RawSession(cluster, manager()).attach(77);
        client.ask(client.call(
                10_000, part(true, Command.Ending.CONTINUE, steps(steps -> steps.get(MEMORY, id("a"))))));

        client.send(
                client.call(
                        10_000, part(false, Command.Ending.CONTINUE, steps(steps -> steps.put(MEMORY, row("a", 1))))),
                client.call(
                        10_000, part(false, Command.Ending.COMMIT, steps(steps -> steps.put(MEMORY, row("b", 1))))));
        cluster.await("all are answered", () -> client.all(Reply.Done.class).size() == 3);

        assertThat(List.of(count(MEMORY, "a"), count(MEMORY, "b"))).containsOnly(1L);
    }

    @Test
    void itCommitsNoWriteOfAPartThatLockedOnlyOneStep() {
        RawSession client = new RawSession(cluster, manager()).attach(77);
        Command unlocked = part(true, Command.Ending.CONTINUE_WITH_ONE_STEP_LOCKED, steps(steps -> {
            steps.get(MEMORY, id("a"));
            steps.put(DISK, row("b", 1));
        }));

        assertThat(client.ask(client.call(10_000, unlocked))).asString().contains("cannot write");
        assertThat(client.ask(client.call(10_000, part(false, Command.Ending.COMMIT, new Steps()))))
                .isInstanceOf(Reply.Failed.class);
        assertThat(count(DISK, "b")).isZero();
    }

    private static Command part(boolean first, Command.Ending ending, Steps steps) {
        return new Command.Part(1, 1, first, ending, new Command.ProgramRef(0, steps.toProgram()), new byte[0]);
    }
}
