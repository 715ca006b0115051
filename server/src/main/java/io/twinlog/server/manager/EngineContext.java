package io.twinlog.server.manager;

import io.twinlog.server.cluster.Logs;
import io.twinlog.server.disk.DiskRows;
import io.twinlog.server.disk.Fetcher;
import io.twinlog.server.port.Clock;
import io.twinlog.server.state.DiskState;
import io.twinlog.server.state.MemoryState;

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
