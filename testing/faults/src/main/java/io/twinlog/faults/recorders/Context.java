package io.twinlog.faults.recorders;

import io.twinlog.faults.stage.Stage;
import io.twinlog.launcher.Signals;
import java.util.List;
import java.util.Random;

/** What all recorders share. */
record Context(Stage stage, Operator operator, Loops loops, Random random) {
    long now() {
        return stage.chronicle().nanos();
    }

    <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    void freeze(Process process, int mostMillis) {
        Signals.freeze(List.of(process.toHandle()));
        loops.pause(mostMillis);
        Signals.wake(List.of(process.toHandle()));
    }

    /** Ends a service with SIGTERM or SIGKILL. */
    void end(Process process) {
        if (random.nextBoolean()) {
            process.destroy();
        } else {
            process.destroyForcibly();
        }
        stage.await(() -> !process.isAlive(), "a process outlived its signal");
    }
}
