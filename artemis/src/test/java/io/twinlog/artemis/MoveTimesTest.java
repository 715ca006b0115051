package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.Version;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A message's ID and a commit's number are both the second in which it came. */
class MoveTimesTest {
    private long seconds = 100;
    private final MoveTimes times = new MoveTimes(() -> seconds, () -> TimeUnit.SECONDS.toNanos(seconds));

    @BeforeEach
    void start() {
        times.onStart(null);
        stayInTouch(5);
    }

    @Test
    void aMoveIsAsOldAsItsFirstNewsIfThatIsPrompt() {
        seconds++;
        times.onMoved("pump", at(106));
        stayInTouch(5);
        times.onMoved("pump", at(110));
        assertThat(times.firstLate("pump")).isEqualTo(106);
        times.forget("pump");
        assertThat(times.firstLate("pump"))
                .as("with no news, all since the start")
                .isEqualTo(100);
    }

    @Test
    void oneWhoseNewsIsLateIsAsOldAsTheLastProbeBeforeIt() {
        seconds += 60;
        assertThat(boundaryFor(130)).isEqualTo(105);
        stayInTouch(30);
        assertThat(boundaryFor(130)).isEqualTo(105);
        assertThat(boundaryFor(180)).isEqualTo(179);
        assertThat(boundaryFor(50)).as("from before the start").isEqualTo(100);
    }

    private long boundaryFor(long move) {
        times.forget("pump");
        times.onMoved("pump", at(move));
        return times.firstLate("pump");
    }

    private void stayInTouch(int time) {
        for (int i = 0; i < time; i++) {
            seconds++;
            times.beforeProbe().accept(at(seconds));
        }
    }

    private static Version at(long second) {
        return new Version(1, second);
    }
}
