package io.twinlog.checker.features;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.checker.features.Increment.Counter;
import io.twinlog.checker.features.Increment.Table;
import io.twinlog.checker.features.MirrorChecker.LookUp;
import io.twinlog.checker.history.Stamp;
import java.util.List;
import org.junit.jupiter.api.Test;

class MirrorCheckerTest {
    private static final Counter DISK = new Counter(Table.DISK, 0);
    private static final Counter MEMORY = new Counter(Table.MEMORY, 0);
    private static final Stamp EARLY = new Stamp(1, 9);
    private static final List<Increment> ACKNOWLEDGED =
            List.of(new Increment(DISK, 4, new Stamp(1, 10)), new Increment(MEMORY, 1, new Stamp(2, 3)));

    private static String check(LookUp... lookUps) {
        return String.join("\n", MirrorChecker.check(ACKNOWLEDGED, List.of(lookUps)));
    }

    @Test
    void onlyAResetOfAMemoryTableLowersACount() {
        assertThat(check(new LookUp(MEMORY, 3, 1, EARLY), new LookUp(MEMORY, 0, 2, EARLY)))
                .isEmpty();
        assertThat(check(new LookUp(MEMORY, 3, 1, EARLY), new LookUp(MEMORY, 2, 1, EARLY)))
                .contains("went back");
        assertThat(check(new LookUp(MEMORY, 0, 2, EARLY), new LookUp(MEMORY, 3, 1, EARLY)))
                .contains("went back");
        assertThat(check(new LookUp(DISK, 3, 1, EARLY), new LookUp(DISK, 0, 2, EARLY)))
                .contains("went back");
    }

    @Test
    void findsAMirrorThatIsOlderThanItSays() {
        assertThat(check(new LookUp(DISK, 3, 1, EARLY), new LookUp(DISK, 4, 1, new Stamp(1, 10))))
                .isEmpty();
        assertThat(check(new LookUp(DISK, 3, 1, new Stamp(1, 10)))).contains("older than it says");
        assertThat(check(new LookUp(MEMORY, 9, 1, new Stamp(2, 3)))).contains("older than it says");
    }
}
