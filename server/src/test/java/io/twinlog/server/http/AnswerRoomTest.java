package io.twinlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.Limits;
import io.twinlog.protocol.program.Program;
import io.twinlog.transactions.admission.HeapBudget;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AnswerRoomTest {
    private final HeapBudget.Http budget = new HeapBudget.Http();
    private final AnswerRoom.Shared shared = new AnswerRoom.Shared(budget.results());

    @Test
    void writesThatWaitLeaveHalfOfThePoolToOthers() {
        List<AnswerRoom> rooms = Stream.generate(() -> new AnswerRoom(shared, new Program(List.of())))
                .limit(100)
                .filter(room -> room.widenTo(1 << 20))
                .toList();
        assertThat(rooms).hasSizeGreaterThan(4);
        assertThat(budget.results().isShort()).isFalse();

        rooms.forEach(AnswerRoom::release);
        assertThat(budget.results().usedBytes()).isZero();
    }

    @Test
    void theLargestResultsFitWhileHalfOfThePoolIsFree() {
        budget.results().newAccount().add(budget.results().capacityBytes() / 2);
        assertThat(new AnswerRoom(shared, null).widenTo(Limits.RESULT_BYTES)).isTrue();
        assertThat(new AnswerRoom(shared, null).widenTo(1 << 20)).isFalse();
    }

    @Test
    void smallerWritesLeaveRoomForTheOneThatHasWaitedLongest() {
        AnswerRoom first = new AnswerRoom(shared, new Program(List.of()));
        AnswerRoom large = new AnswerRoom(shared, new Program(List.of()));
        assertThat(first.widenTo(3 << 20)).isTrue();
        assertThat(large.widenTo(6 << 20)).isFalse();
        assertThat(new AnswerRoom(shared, new Program(List.of())).widenTo(3 << 20))
                .isFalse();

        first.release();
        assertThat(large.widenTo(6 << 20)).isTrue();
    }
}
