package io.twinlog.node.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long BEAT_NANOS = 2_000_000;

    private final Pacer pacer = new Pacer(BEAT_NANOS, 8, 0);
    private long now;

    /** Returns whether a pause followed the last of them. */
    private boolean propose(int beats, int callsEach) {
        for (int beat = 0; beat < beats; beat++) {
            now += BEAT_NANOS;
            pacer.onProposed(callsEach, callsEach, now);
        }
        return pacer.pausedUntil() > now;
    }

    @Test
    void aStallDoesNotEndTheBeats() {
        assertThat(propose(40, 600)).isTrue();
        now += 10 * BEAT_NANOS;
        assertThat(propose(1, 600)).isTrue();
    }

    @Test
    void theBeatsSoonReturnAfterAFloodThatTheySlowed() {
        boolean pauses = false;
        for (int beat = 0; beat < 5_000 || !pauses; beat++) {
            pauses = propose(1, pauses ? 800 : 1_200);
        }
        while (pauses) {
            pauses = propose(1, 800);
        }
        assertThat(propose(300, 800)).isTrue();
    }

    @Test
    void aRateThatFallsDoes() {
        assertThat(propose(26, 600)).isTrue();
        int beats = 0;
        while (propose(1, 520)) {
            beats++;
        }
        assertThat(beats).isLessThan(100);
    }
}
