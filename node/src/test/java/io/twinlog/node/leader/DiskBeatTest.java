package io.twinlog.node.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskBeatTest {
    private static final long MILLISECOND = 1_000_000;

    private final DiskBeat beat = new DiskBeat(0, 0);
    private long position;
    private long now;

    /** The beat for a batch of so many commits, after a tenth of a second at this rate. */
    private long after(int memoryCallsPerSecond, int commits) {
        long nanos = 0;
        for (int pass = 0; pass < 100; pass++) {
            now += MILLISECOND;
            position += memoryCallsPerSecond / 1_000;
            nanos = beat.nanosFor(commits, position, now);
        }
        return nanos;
    }

    @Test
    void noCommitWaitsUnderALightLoad() {
        assertThat(after(60_000, 1)).isZero();
    }

    @Test
    void theBeatFollowsTheMemoryLogUpAndDown() {
        assertThat(after(150_000, 1)).isBetween(3 * MILLISECOND, 5 * MILLISECOND);
        assertThat(after(2_000_000, 1)).isEqualTo(DiskBeat.LONGEST_NANOS);
        assertThat(after(1_000, 1)).isZero();
    }

    @Test
    void aFullBatchNeverWaits() {
        assertThat(after(2_000_000, DiskBeat.FULL_COMMITS)).isZero();
    }
}
