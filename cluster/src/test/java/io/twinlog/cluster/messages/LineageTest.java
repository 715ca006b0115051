package io.twinlog.cluster.messages;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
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
    @KnownBug(journal = "distant-forks-go-unnoticed", failsWith = "the fork shows")
    void andThroughMore() {
        assertThat(FORKED.contradicts(afterResets(100))).as("the fork shows").isTrue();
    }

    private static Lineage afterResets(int count) {
        Lineage lineage = COMMON;
        for (int index = 1; index <= count; index++) {
            lineage = lineage.followedBy(new Mark(index, index), false);
        }
        return lineage;
    }
}
