package io.twinlog.cluster.messages;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.messages.Lineage.Mark;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineageTest {
    private static final Lineage COMMON = new Lineage(0, List.of(Mark.NONE), 0, Mark.NONE, List.of());
    private static final Lineage FORKED = COMMON.followedBy(new Mark(1, -1), false);

    @Test
    void aForkShowsThroughThirtyOneResets() {
        assertThat(FORKED.contradicts(afterResets(31))).isTrue();
    }

    @Test
    void andThroughMore() {
        Lineage cluster = afterResets(100);

        assertThat(FORKED.contradicts(cluster.excerptFor(FORKED))).isTrue();
        assertThat(cluster.contradicts(FORKED.excerptFor(cluster))).isTrue();
    }

    @Test
    void anExcerptIsShortAndAgreesWithEveryBeginningOfItsHistory() {
        for (int known = 0; known <= 100; known++) {
            Lineage behind = afterResets(known);
            Lineage excerpt = afterResets(100).excerptFor(behind);

            assertThat(excerpt.marks()).hasSize(32);
            assertThat(behind.contradicts(excerpt)).isFalse();
            assertThat(afterResets(120).contradicts(excerpt)).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 50})
    void bothSidesOfAForkFindTheSameDeparturesOrNeitherFindsBoth(int shared) {
        for (int ours = 1; ours <= 70; ours++) {
            for (int theirs = 1; theirs <= 70; theirs++) {
                Lineage one = withResets(afterResets(shared), ours, 1000);
                Lineage other = withResets(afterResets(shared), theirs, 2000);
                List<Mark> expected = Math.max(ours, theirs) > 30
                        ? List.of()
                        : List.of(new Mark(shared + 1, 1000), new Mark(shared + 1, 2000));

                for (Lineage heard : List.of(Lineage.UNKNOWN, one, one.excerptFor(other))) {
                    assertThat(departures(one, other.excerptFor(heard))).isEqualTo(expected);
                }
            }
        }
    }

    private static List<Mark> departures(Lineage one, Lineage other) {
        return one.departureFrom(other)
                .flatMap(first -> other.departureFrom(one).map(second -> List.of(first, second)))
                .orElse(List.of());
    }

    private static Lineage afterResets(int count) {
        return withResets(COMMON, count, 1);
    }

    private static Lineage withResets(Lineage before, int count, int firstFingerprint) {
        Lineage lineage = before;
        for (int number = 0; number < count; number++) {
            lineage = lineage.followedBy(new Mark(lineage.through() + 1, firstFingerprint + number), false);
        }
        return lineage;
    }
}
