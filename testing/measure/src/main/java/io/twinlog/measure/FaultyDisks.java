package io.twinlog.measure;

import java.nio.file.Path;
import java.util.ServiceLoader;

/** Makes a node's disk misbehave. The product cannot do that, so the test tools of a checkout supply it. */
public interface FaultyDisks {
    /** A node with this flag obeys the file, which may hold {@code delay-ms=N}, {@code hang} or {@code full}. */
    String jvmFlag(Path faultFile);

    static FaultyDisks find() {
        return ServiceLoader.load(FaultyDisks.class)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "slow disks need the test tools, so this runs only from a checkout of the sources"));
    }
}
