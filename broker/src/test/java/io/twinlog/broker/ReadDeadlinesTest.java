package io.twinlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadDeadlinesTest {
    @ParameterizedTest
    @CsvSource({"0,15", "12,17", "30,35", "1000,40"})
    void aLoginWaitsWhileOtherReadsAreAnsweredButNotForEver(long lastAnswer, long failsAt) {
        ReadDeadlines deadlines = new ReadDeadlines(Duration.ofNanos(5), 0);
        Login served = login();
        Login queued = login();
        deadlines.add(served, 9);
        deadlines.add(queued, 10);
        served.onFirstRead(User.MISSING);
        List<Login> overdue = new ArrayList<>();

        long now = 10;
        while (deadlines.takeOverdue(now, overdue::add).isPresent()) {
            if (++now <= lastAnswer) {
                deadlines.onAnswer(now);
            }
        }

        assertThat(overdue).containsExactly(queued);
        assertThat(now).isEqualTo(failsAt);
    }

    private static Login login() {
        return new Login(Login.Kind.PASSWORD, "ada", new byte[0], null, () -> {});
    }
}
