package io.twinlog.transactions.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LineTest implements Clock {
    private static final long NEVER = Long.MAX_VALUE;

    private final Line line = new Line(this, 10);
    private long now;

    @Override
    public long nowNanos() {
        return now;
    }

    @Override
    public long wallMillis() {
        return 0;
    }

    private static Line.Pass join(Line.Caller caller, long weight, long deadline) {
        return caller.join(weight, deadline, () -> {});
    }

    @Test
    void aNewcomerGoesBeforeAnothersBacklogHoweverLargeItIs() {
        Line.Caller greedy = line.newCaller();
        List<Line.Pass> backlog =
                Stream.generate(() -> join(greedy, 5, NEVER)).limit(100).toList();
        Line.Pass large = join(line.newCaller(), 50, NEVER);

        backlog.get(0).leave();
        assertThat(backlog.get(2).isAdmitted()).isFalse();
        backlog.get(1).leave();
        assertThat(large.isAdmitted()).isTrue();

        large.leave();
        assertThat(backlog).filteredOn(Line.Pass::isAdmitted).containsExactly(backlog.get(2), backlog.get(3));
    }

    @Test
    void aCredentialWithManyCallersGetsNoMoreThanOneWithOne() {
        List<Line.Pass> crowd = new ArrayList<>();
        List<Line.Caller> callers = Stream.generate(line::newCaller).limit(10).toList();
        for (int call = 0; call < 500; call++) {
            crowd.add(join(callers.get(call % 10), 10, NEVER));
        }
        Line.Caller other = line.newCaller();
        other.belongTo("other");
        List<Line.Pass> alone =
                Stream.generate(() -> join(other, 10, NEVER)).limit(100).toList();
        for (int turn = 0; turn < 220; turn++) {
            Stream.concat(crowd.stream(), alone.stream())
                    .filter(Line.Pass::isAdmitted)
                    .findAny()
                    .orElseThrow()
                    .leave();
        }
        assertThat(alone).allMatch(Line.Pass::isOut);
    }

    /** The stage passes one call in each millisecond, in order, and holds a second's worth. */
    @Test
    void oneCredentialDoesNotFillAStageThatAnotherUses() {
        Line slow = new Line(this, 10_000);
        Line.Caller greedy = slow.newCaller();
        Line.Caller modest = slow.newCaller();
        modest.belongTo("modest");
        join(modest, 10, NEVER).leave();
        List<Line.Pass> flood =
                Stream.generate(() -> join(greedy, 10, NEVER)).limit(3000).toList();
        for (Line.Pass pass : flood.subList(0, 1500)) {
            now += 1_000_000;
            pass.leave();
        }
        assertThat(flood).filteredOn(Line.Pass::isAdmitted).hasSizeBetween(10, 50);
    }

    @Test
    void aCallThatWouldBeLateIsTurnedAwayAtEitherEnd() {
        Line.Caller caller = line.newCaller();
        Line.Pass inside = join(caller, 10, NEVER);
        for (int i = 0; i < 50; i++) {
            Line.Pass next = join(caller, 10, NEVER);
            now += 100;
            inside.leave();
            inside = next;
        }
        Line.Pass hasty = join(caller, 5, now + 200);
        Line.Pass patient = join(caller, 5, now + 1_000);

        assertThat(join(caller, 5, now + 250).isOut()).isTrue();
        assertThat(hasty.isOut()).isFalse();
        now += 100;
        inside.leave();

        assertThat(hasty.isOut()).isTrue();
        assertThat(patient.isAdmitted()).isTrue();
    }
}
