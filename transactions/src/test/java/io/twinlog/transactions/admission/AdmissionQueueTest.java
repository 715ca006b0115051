package io.twinlog.transactions.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest implements Clock {
    private static final long NEVER = Long.MAX_VALUE;

    private final AdmissionQueue line = new AdmissionQueue(this, 10);
    private long now;

    @Override
    public long nowNanos() {
        return now;
    }

    @Override
    public long wallMillis() {
        return 0;
    }

    private static AdmissionQueue.Pass join(AdmissionQueue.Caller caller, long weight, long deadline) {
        return caller.join(weight, deadline, () -> {});
    }

    @Test
    void aNewcomerGoesBeforeAnothersBacklogHoweverLargeItIs() {
        AdmissionQueue.Caller greedy = line.newCaller();
        List<AdmissionQueue.Pass> backlog =
                Stream.generate(() -> join(greedy, 5, NEVER)).limit(100).toList();
        AdmissionQueue.Pass large = join(line.newCaller(), 50, NEVER);

        backlog.get(0).leave();
        assertThat(backlog.get(2).isAdmitted()).isFalse();
        backlog.get(1).leave();
        assertThat(large.isAdmitted()).isTrue();

        large.leave();
        assertThat(backlog).filteredOn(AdmissionQueue.Pass::isAdmitted).containsExactly(backlog.get(2), backlog.get(3));
    }

    @Test
    void anUrgentCallGoesBeforeItsOwnCallersBacklog() {
        AdmissionQueue.Caller caller = line.newCaller();
        List<AdmissionQueue.Pass> backlog =
                Stream.generate(() -> join(caller, 5, NEVER)).limit(100).toList();
        AdmissionQueue.Pass urgent = caller.join(5, true, NEVER, () -> {});
        assertThat(urgent.isAdmitted()).as("beyond the capacity").isFalse();

        backlog.getFirst().leave();

        assertThat(urgent.isAdmitted()).isTrue();
    }

    @Test
    void aFloodOfUrgentCallsKeepsNoOtherCredentialOut() {
        AdmissionQueue.Caller greedy = line.newCaller();
        AdmissionQueue.Caller other = line.newCaller();
        other.belongTo("other");
        List<AdmissionQueue.Pass> flood = Stream.generate(() -> greedy.join(10, true, NEVER, () -> {}))
                .limit(100)
                .toList();
        List<AdmissionQueue.Pass> plain =
                Stream.generate(() -> join(other, 10, NEVER)).limit(100).toList();
        for (int turn = 0; turn < 100; turn++) {
            Stream.concat(flood.stream(), plain.stream())
                    .filter(AdmissionQueue.Pass::isAdmitted)
                    .toList()
                    .forEach(AdmissionQueue.Pass::leave);
        }
        assertThat(plain).filteredOn(AdmissionQueue.Pass::isOut).hasSizeBetween(48, 52);
    }

    @Test
    void aCredentialWithManyCallersGetsNoMoreThanOneWithOne() {
        List<AdmissionQueue.Pass> crowd = new ArrayList<>();
        List<AdmissionQueue.Caller> callers =
                Stream.generate(line::newCaller).limit(10).toList();
        for (int call = 0; call < 500; call++) {
            crowd.add(join(callers.get(call % 10), 10, NEVER));
        }
        AdmissionQueue.Caller other = line.newCaller();
        other.belongTo("other");
        List<AdmissionQueue.Pass> alone =
                Stream.generate(() -> join(other, 10, NEVER)).limit(100).toList();
        for (int turn = 0; turn < 220; turn++) {
            Stream.concat(crowd.stream(), alone.stream())
                    .filter(AdmissionQueue.Pass::isAdmitted)
                    .findAny()
                    .orElseThrow()
                    .leave();
        }
        assertThat(alone).allMatch(AdmissionQueue.Pass::isOut);
    }

    /** The stage passes one call in each millisecond, in order, and holds a second's worth. */
    @Test
    void oneCredentialDoesNotFillAStageThatAnotherUses() {
        AdmissionQueue slow = new AdmissionQueue(this, 10_000);
        AdmissionQueue.Caller greedy = slow.newCaller();
        AdmissionQueue.Caller modest = slow.newCaller();
        modest.belongTo("modest");
        join(modest, 10, NEVER).leave();
        List<AdmissionQueue.Pass> flood =
                Stream.generate(() -> join(greedy, 10, NEVER)).limit(3000).toList();
        for (AdmissionQueue.Pass pass : flood.subList(0, 1500)) {
            now += 1_000_000;
            pass.leave();
        }
        assertThat(flood).filteredOn(AdmissionQueue.Pass::isAdmitted).hasSizeBetween(10, 50);
    }

    @Test
    void aCallThatWouldBeLateBehindItsOwnCredentialsIsTurnedAwayThoughThereIsRoom() {
        AdmissionQueue.Caller greedy = line.newCaller();
        for (int i = 0; i < 50; i++) {
            AdmissionQueue.Pass pass = join(greedy, 5, NEVER);
            now += 100;
            pass.leave();
        }
        assertThat(join(greedy, 5, now + 100).isAdmitted()).isTrue();
        assertThat(join(greedy, 1, now + 100).isOut()).isTrue();
        assertThat(join(greedy, 1, now + 200).isAdmitted()).isTrue();
    }

    @Test
    void aCallThatWouldBeLateIsTurnedAwayAtEitherEnd() {
        AdmissionQueue.Caller caller = line.newCaller();
        AdmissionQueue.Pass inside = join(caller, 10, NEVER);
        for (int i = 0; i < 50; i++) {
            AdmissionQueue.Pass next = join(caller, 10, NEVER);
            now += 100;
            inside.leave();
            inside = next;
        }
        AdmissionQueue.Pass hasty = join(caller, 5, now + 200);
        AdmissionQueue.Pass patient = join(caller, 5, now + 1_000);

        assertThat(join(caller, 5, now + 250).isOut()).isTrue();
        assertThat(hasty.isOut()).isFalse();
        now += 100;
        inside.leave();

        assertThat(hasty.isOut()).isTrue();
        assertThat(patient.isAdmitted()).isTrue();
    }

    @Test
    void aCallThatWithdrawsDoesNotMakeTheOthersSeemQueued() {
        AdmissionQueue wide = new AdmissionQueue(this, 640);
        AdmissionQueue.Caller other = wide.newCaller();
        other.belongTo("other");
        AdmissionQueue.Caller caller = wide.newCaller();
        int admitted = 0;
        for (int round = 0; round < 10; round++) {
            join(other, 4, NEVER).withdraw();
            List<AdmissionQueue.Pass> passes =
                    Stream.generate(() -> join(caller, 4, NEVER)).limit(100).toList();
            admitted = (int)
                    passes.stream().filter(AdmissionQueue.Pass::isAdmitted).count();
            now += 100_000_000;
            passes.reversed().forEach(AdmissionQueue.Pass::leave);
        }
        assertThat(admitted).as("calls in the stage, which began with two").isGreaterThan(10);
    }
}
