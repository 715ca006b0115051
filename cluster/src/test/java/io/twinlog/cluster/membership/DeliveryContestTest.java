package io.twinlog.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeliveryContestTest {
    private static final Intervals INTERVALS = new Intervals(400_000_000);
    private static final int PERIODS_IN_A_MINUTE = 2400;

    private final DeliveryContest contest = new DeliveryContest(INTERVALS);

    /** Returns the share of the periods that rotated. */
    private double run(int periods, long rotatingBytes, long directBytes) {
        int rotated = 0;
        for (int period = 0; period < periods; period++) {
            boolean rotates = contest.favoursRotation();
            rotated += rotates ? 1 : 0;
            contest.onPeriod(rotates ? rotatingBytes : directBytes, INTERVALS.urgent());
        }
        return rotated / (double) periods;
    }

    @Test
    void theWorseWayIsTriedOnlyNowAndThen() {
        assertThat(run(PERIODS_IN_A_MINUTE, 400, 100)).isBetween(0.94, 0.99);
    }

    @Test
    void theDirectWayTakesOverWithinASecondIfItCarriesMore() {
        run(40, 100, 200);

        assertThat(run(PERIODS_IN_A_MINUTE, 100, 200)).isBetween(0.01, 0.06);
    }

    @Test
    void aWinnerThatHasBecomeTheWorseLosesItsPlace() {
        run(PERIODS_IN_A_MINUTE, 100, 200);
        run(PERIODS_IN_A_MINUTE / 2, 100, 25);

        assertThat(run(PERIODS_IN_A_MINUTE, 100, 25)).isGreaterThan(0.94);
    }

    @Test
    void aTryThatOutlastsTheQueueDecidesNothing() {
        run(40, 100, 200);
        assertThat(contest.favoursRotation()).isFalse();

        contest.callOff();

        assertThat(contest.favoursRotation()).isTrue();
    }
}
