package io.twinlog.transactions.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopTimeTest {
    private static final long MILLISECOND = 1_000_000;
    private static final int SECONDS = 100;

    private final LoopTime time = new LoopTime();

    private long megabytesASecond(int credentials, int megabytesOfAnAnswer) {
        long total = 0;
        for (long now = 0; now < SECONDS * 1000 * MILLISECOND; now += 2 * MILLISECOND) {
            for (int i = 0; i < credentials; i++) {
                if (time.hasRoom("c" + i, now)) {
                    time.chargeAnswer("c" + i, megabytesOfAnAnswer * 1_000_000, now);
                    total += megabytesOfAnAnswer;
                }
            }
        }
        return total / SECONDS;
    }

    @Test
    void answersThatOverdrawTheirShareArePaidOff() {
        assertThat(megabytesASecond(1, 16)).isBetween(200L, 260L);
    }

    @Test
    void manyCredentialsTogetherGetHalfOfTheLoop() {
        assertThat(megabytesASecond(50, 1)).isBetween(400L, 510L);
    }

    @Test
    void oneCredentialsDebtLeavesAnotherItsShare() {
        time.chargeAnswer("greedy", 100_000_000, 0);
        for (int i = 0; i < 100; i++) {
            assertThat(time.hasRoom("modest", i * MILLISECOND)).isTrue();
            time.chargeQuestion("modest", 1, i * MILLISECOND);
        }
    }
}
