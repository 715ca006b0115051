package io.twinlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkHealthTest {
    private static final long MS = 1_000_000;
    private static final long SECOND = 1000 * MS;

    private final LinkHealth link = new LinkHealth();
    private long now;

    @Test
    void aLateAnswerBeforeAQuickOneIsAStall() {
        ask(3 * MS);
        ask(303 * MS);
        assertThat(link.isInDoubt()).isTrue();

        ask(3 * MS);

        assertThat(link.roundTrip()).isEqualTo(3 * MS);
        assertThat(link.stalledNanos(link.stallEndedAt())).isEqualTo(300 * MS);
        assertThat(link.stalledNanos(link.stallEndedAt() + 10 * SECOND)).isEqualTo(150 * MS);
    }

    @Test
    void twoLateAnswersInTurnAreALongerWayWhichOneQuickAnswerUndoes() {
        ask(3 * MS);
        ask(1100 * MS);
        ask(1000 * MS);
        assertThat(link.roundTrip()).isEqualTo(SECOND);

        ask(3 * MS);

        assertThat(link.roundTrip()).isEqualTo(3 * MS);
        assertThat(link.stalledNanos(now)).isZero();
        assertThat(link.falters(now)).isFalse();
    }

    @Test
    void allTheAnswersThatOneStallHeldCountOnce() {
        ask(3 * MS);
        now = SECOND;
        for (long asked = 700 * MS; asked < now; asked += 10 * MS) {
            link.onAnswer(asked, now - asked, now);
        }
        ask(3 * MS);

        assertThat(link.stalledNanos(SECOND)).isEqualTo(297 * MS);
        assertThat(link.falters(SECOND + 499 * MS)).isTrue();
        assertThat(link.falters(SECOND + 500 * MS)).isFalse();
    }

    @Test
    void aRepeatOffenderIsLeftAloneForAMinuteAndThenForgiven() {
        for (int stall = 0; stall < 10; stall++) {
            now += SECOND;
            link.onStall(300 * MS, now);
        }
        assertThat(link.falters(now + 59 * SECOND)).isTrue();
        assertThat(link.falters(now + 60 * SECOND)).isFalse();

        now += 600 * SECOND;
        link.onStall(300 * MS, now);

        assertThat(link.falters(now + SECOND)).isFalse();
    }

    private void ask(long nanos) {
        link.onAnswer(now, nanos, now + nanos);
        now += nanos;
    }
}
