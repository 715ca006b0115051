package io.twinlog.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Stands before every write of a store, so that a fault test can make a real process's disk slow, hung or full. */
public interface DiskFaults {
    DiskFaults NONE = () -> {};

    void beforeWrite() throws IOException;

    /** Obeys a file that holds {@code delay-ms=N}, {@code hang} or {@code full}. Anything else is a healthy disk. */
    static DiskFaults from(Path file) {
        return () -> {
            String fault = read(file);
            while (fault.equals("hang")) {
                pause(10);
                fault = read(file);
            }
            if (fault.equals("full")) {
                throw new IOException("No space left on device (injected)");
            }
            if (fault.matches("delay-ms=[0-9]{1,9}")) {
                pause(Long.parseLong(fault.substring(fault.indexOf('=') + 1)));
            }
        };
    }

    private static String read(Path file) throws IOException {
        try {
            return Files.readString(file).strip();
        } catch (NoSuchFileException e) {
            return "";
        }
    }

    private static void pause(long millis) {
        long end = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
        while (end - System.nanoTime() > 0) {
            LockSupport.parkNanos(end - System.nanoTime());
        }
    }
}
