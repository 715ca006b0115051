package io.twinlog.checker.features;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.checker.features.KeyChecker.Answer;
import io.twinlog.checker.history.Stamp;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyCheckerTest {
    private static Answer answer(boolean onDisk, long epoch, long position) {
        return new Answer(7, onDisk, 0, new Stamp(epoch, position));
    }

    private static String check(long runs, Answer... answers) {
        return String.join("\n", KeyChecker.check(List.of(answers), runs == 0 ? Map.of() : Map.of(7L, runs)));
    }

    @Test
    void findsARequestThatRanTwiceOrNotAtAll() {
        assertThat(check(1, new Answer(7, false, 1, new Stamp(1, 5)))).contains("ran again");
        assertThat(check(2)).contains("ran 2 times");
        assertThat(check(0, answer(true, 1, 5))).contains("left no row");
        assertThat(check(0, answer(false, 1, 5))).isEmpty();
    }

    @Test
    void onlyAResetOfAMemoryTableAllowsAnotherAnswer() {
        assertThat(check(1, answer(true, 1, 5), answer(true, 1, 5))).isEmpty();
        assertThat(check(1, answer(false, 1, 5), answer(false, 2, 3))).isEmpty();
        assertThat(check(1, answer(false, 1, 5), answer(false, 1, 6))).contains("another answer");
        assertThat(check(1, answer(true, 1, 5), answer(true, 2, 3))).contains("another answer");
    }
}
