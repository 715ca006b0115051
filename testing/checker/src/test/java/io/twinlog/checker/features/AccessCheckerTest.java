package io.twinlog.checker.features;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.checker.features.AccessChecker.Right;
import io.twinlog.checker.features.AccessChecker.Use;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AccessCheckerTest {
    private static final Right READ = new Right("ada", "read:t");
    private static final Map<Right, Validity> RIGHTS =
            Map.of(READ, Validity.from(new Span(10, 20)).until(new Span(50, 60)));

    private static List<String> check(Right right, long start, long end) {
        return AccessChecker.check(RIGHTS, List.of(new Use(right, "n1", new Span(start, end))));
    }

    @Test
    void aUseMayOverlapTheGrantOrTheWithdrawal() {
        assertThat(check(READ, 5, 11)).isEmpty();
        assertThat(check(READ, 59, 70)).isEmpty();
    }

    @Test
    void findsAUseBeforeTheGrantOrAfterTheWithdrawal() {
        assertThat(check(READ, 5, 9)).hasSize(1);
        assertThat(check(READ, 61, 70)).hasSize(1);
    }

    @Test
    void findsAUseOfARightThatWasNeverGiven() {
        assertThat(check(new Right("ada", "write:t"), 30, 31)).hasSize(1);
        assertThat(check(new Right("bob", "read:t"), 30, 31)).hasSize(1);
    }
}
