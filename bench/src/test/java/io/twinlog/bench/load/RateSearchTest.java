package io.twinlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoublePredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
    private final List<RateSearch.Run> runs = new ArrayList<>();

    private double search(double peak, DoublePredicate holds) {
        RateSearch.search(peak, rate -> {
            boolean held = holds.test(rate);
            runs.add(new RateSearch.Run(Figures.of(rate, _ -> new RunCounts(), Strain.NONE), 0, held));
            return held;
        });
        return new RateSearch(runs).best().rate();
    }

    @ParameterizedTest
    @CsvSource({
        "100000, 500, 16",
        "100000, 40000, 10",
        "100000, 99000, 5",
        "3000000, 2200000, 6",
        "1000000, 5000000, 12"
    })
    void itEndsJustBelowTheLimitInFewRuns(double peak, double limit, int mostRuns) {
        assertThat(search(peak, rate -> rate <= limit)).isBetween(limit / 1.04, limit);
        assertThat(runs).hasSizeLessThanOrEqualTo(mostRuns);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aRateThatFailedOnceIsNotTriedAgainNorIsAnyAboveIt(int unlucky) {
        double best = search(100_000, rate -> runs.size() != unlucky && rate <= 99_000);

        double failed = runs.get(unlucky).figures().rate();
        assertThat(best).isPositive().isLessThan(failed);
        assertThat(runs.subList(unlucky + 1, runs.size()))
                .allMatch(run -> run.figures().rate() < failed);
    }

    @Test
    void itFindsNothingIfNoRateHolds() {
        assertThat(search(100_000, _ -> false)).isZero();
    }
}
