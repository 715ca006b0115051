package io.twinlog.faults.recorders;

import io.twinlog.faults.stage.Stage;
import java.io.IOException;
import java.io.UncheckedIOException;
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
        signal(process, "STOP");
        loops.pause(mostMillis);
        signal(process, "CONT");
    }

    private static void signal(Process process, String name) {
        try {
            new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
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
