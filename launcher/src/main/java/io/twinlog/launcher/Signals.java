package io.twinlog.launcher;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Freezes and wakes processes. One that has ended is passed over. */
public final class Signals {
    private static final Duration FREEZE_LIMIT = Duration.ofMinutes(1);

    private Signals() {}

    /** Returns once they can do nothing more. SIGSTOP goes to one thread, and the others run on until that gets a core. */
    public static void freeze(Collection<ProcessHandle> processes) {
        send("STOP", processes);
        if (!Waiting.until(() -> processes.stream().noneMatch(Signals::canRun), FREEZE_LIMIT)) {
            throw new LaunchException(processes + " still run after SIGSTOP");
        }
    }

    public static void wake(Collection<ProcessHandle> processes) {
        send("CONT", processes);
    }

    private static void send(String name, Collection<ProcessHandle> processes) {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -" + name + " \"$@\"", "sh"));
        List<ProcessHandle> alive =
                processes.stream().filter(ProcessHandle::isAlive).toList();
        alive.forEach(process -> command.add(Long.toString(process.pid())));
        try {
            if (!alive.isEmpty()
                    && new ProcessBuilder(command).start().onExit().join().exitValue() != 0
                    && alive.stream().allMatch(ProcessHandle::isAlive)) {
                throw new LaunchException("could not send SIG" + name + " to " + alive);
            }
        } catch (IOException e) {
            throw new LaunchException("cannot run sh", e);
        }
    }

    private static boolean canRun(ProcessHandle process) {
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
            return threads.anyMatch(Signals::canRun);
        } catch (IOException | UncheckedIOException goneOrNotLinux) {
            return false;
        }
    }

    private static boolean canRun(Path thread) {
        try {
            return Files.readAllLines(thread.resolve("status")).stream()
                    .anyMatch(line -> line.matches("State:\\s+[RS].*"));
        } catch (IOException ended) {
            return false;
        }
    }
}
