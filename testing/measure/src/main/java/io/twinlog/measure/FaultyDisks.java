package io.twinlog.measure;

import java.nio.file.Path;
import java.util.ServiceLoader;

/** Makes a node's disk misbehave. The fault runner supplies it. */
public interface FaultyDisks {
    /** A node with this flag obeys the file, which may hold {@code delay-ms=N}, {@code hang} or {@code full}. */
    String jvmFlag(Path faultFile);

    static FaultyDisks find() {
        return ServiceLoader.load(FaultyDisks.class).findFirst().orElseThrow();
    }
}
