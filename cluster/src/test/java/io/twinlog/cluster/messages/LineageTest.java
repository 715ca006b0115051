package io.twinlog.cluster.messages;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.messages.Lineage.Mark;
import java.util.List;
import org.junit.jupiter.api.Test;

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

    private static Lineage afterResets(int count) {
        Lineage lineage = COMMON;
        for (int index = 1; index <= count; index++) {
            lineage = lineage.followedBy(new Mark(index, index), false);
        }
        return lineage;
    }
}
