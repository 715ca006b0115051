package io.twinlog.node.leader;

import io.twinlog.cluster.Logs;
import io.twinlog.node.sessions.Worker;
import io.twinlog.ports.Clock;
import io.twinlog.ports.Threads;
import io.twinlog.transactions.admission.AdmissionQueue;
import io.twinlog.transactions.commit.Counters;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.MemoryState;
import java.util.List;

/** What the parts of a lock manager share with the rest of the node. */
public record EngineContext(
        EngineSettings settings,
        Clock clock,
        Threads threads,
        Safepoint safepoint,
        Logs logs,
        MemoryState memory,
        DiskState disk,
        DiskRows diskRows,
        DiskRows.Reader diskReader,
        AdmissionQueue diskLine,
        List<Worker> workers,
        Counters counters) {
    public EngineContext with(MemoryState newMemory) {
        return new EngineContext(
                settings,
                clock,
                threads,
                safepoint,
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
