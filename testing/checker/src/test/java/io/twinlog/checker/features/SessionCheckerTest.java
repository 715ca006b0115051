package io.twinlog.checker.features;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.checker.features.SessionChecker.Visit;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionCheckerTest {
    private static final Span SESSION = new Span(10, 12);

    private static List<String> check(long cleanStart, boolean accepted, boolean stale) {
        return SessionChecker.check(List.of(
                new Visit("d", true, new Span(cleanStart, cleanStart + 2), accepted, null, false),
                new Visit("d", false, new Span(30, 32), true, SESSION, stale)));
    }

    @Test
    void findsASessionThatOutlivesACleanStart() {
        assertThat(check(20, true, true)).isEmpty();
        assertThat(check(20, true, false)).singleElement().asString().contains("outlived");
    }

    @Test
    void findsASessionThatIsDiscardedWithoutCause() {
        assertThat(check(5, true, true)).singleElement().asString().contains("without cause");
        assertThat(check(33, true, true)).singleElement().asString().contains("without cause");
    }

    @Test
    void aCleanStartThatOverlapsOrFailsMayCountEitherWay() {
        for (boolean stale : List.of(false, true)) {
            assertThat(check(11, true, stale)).isEmpty();
            assertThat(check(29, true, stale)).isEmpty();
            assertThat(check(20, false, stale)).isEmpty();
        }
    }
}
