package io.twinlog.core.manager;

import io.twinlog.core.cluster.Logs;
import io.twinlog.core.disk.DiskRows;
import io.twinlog.core.disk.Fetcher;
import io.twinlog.core.port.Clock;
import io.twinlog.core.state.DiskState;
import io.twinlog.core.state.MemoryState;

/** What the parts of a lock manager share with the rest of the node. */
public record EngineContext(
        EngineSettings settings,
        Clock clock,
        Logs logs,
        MemoryState memory,
        DiskState disk,
        DiskRows diskRows,
        Fetcher fetcher,
        Effort effort,
        Counters counters) {

    public EngineContext with(MemoryState newMemory) {
        return new EngineContext(settings, clock, logs, newMemory, disk, diskRows, fetcher, effort, counters);
    }
}
