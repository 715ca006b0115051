package io.twinlog.core.manager;

import io.twinlog.core.callers.Line;
import io.twinlog.core.cluster.Logs;
import io.twinlog.core.commit.Counters;
import io.twinlog.core.commit.Gate;
import io.twinlog.core.disk.DiskRows;
import io.twinlog.core.port.Clock;
import io.twinlog.core.port.Threads;
import io.twinlog.core.state.DiskState;
import io.twinlog.core.state.MemoryState;
import io.twinlog.core.worker.Worker;
import java.util.List;

/** What the parts of a lock manager share with the rest of the node. */
public record EngineContext(
        EngineSettings settings,
        Clock clock,
        Threads threads,
        Gate gate,
        Logs logs,
        MemoryState memory,
        DiskState disk,
        DiskRows diskRows,
        DiskRows.Reader diskReader,
        Line diskLine,
        List<Worker> workers,
        Counters counters) {
    public EngineContext with(MemoryState newMemory) {
        return new EngineContext(
                settings,
                clock,
                threads,
                gate,
                logs,
                newMemory,
                disk,
                diskRows,
                diskReader,
                diskLine,
                workers,
                counters);
    }
}
