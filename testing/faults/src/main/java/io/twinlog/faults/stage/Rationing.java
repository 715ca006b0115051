package io.twinlog.faults.stage;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Lets a process run for 10 ms in every 50, as a processor quota would. Signals need no rights that a quota does. */
final class Rationing implements AutoCloseable {
    /** It ends when its input closes, so it cannot outlive the runner or leave the process stopped. */
    private static final String SCRIPT = """
            while kill -STOP $0; do
              read -t 0.04; status=$?
              kill -CONT $0
              [ $status -gt 128 ] || exit
              read -t 0.01
            done""";

    private final Process shell;

    Rationing(ProcessHandle process) {
        try {
            shell = new ProcessBuilder("bash", "-c", SCRIPT, Long.toString(process.pid())).start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try {
            shell.getOutputStream().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        shell.onExit().join();
    }
}
