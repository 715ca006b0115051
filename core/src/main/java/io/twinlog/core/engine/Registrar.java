package io.twinlog.core.engine;

import io.twinlog.core.cluster.Logs;
import io.twinlog.core.state.DiskCommand;
import io.twinlog.core.state.DiskState;
import io.twinlog.core.state.MemoryEntry;
import io.twinlog.core.state.MemoryState;
import io.twinlog.protocol.ByteSink;

/** Takes a leader through its registration: the next number in the disk log, then the same number in the memory log. */
final class Registrar {
    private final Logs logs;
    private final DiskState disk;
    private long leadership;
    private long registration;
    private long diskIndex;
    private long memoryIndex;

    Registrar(Logs logs, DiskState disk) {
        this.logs = logs;
        this.disk = disk;
    }

    /** Whether the leadership, and the registration in the disk log, are still those that this began under. */
    boolean isCurrent() {
        return leadership != 0
                && leadership == logs.leadership()
                && (disk.applied() < diskIndex || disk.registeredAt() == diskIndex);
    }

    /** Whether {@link #advance} has something to do. */
    boolean canAdvance(long appliedMemoryIndex) {
        if (!isCurrent()) {
            return logs.leadership() != 0;
        }
        return memoryIndex == 0 ? disk.registeredAt() == diskIndex : appliedMemoryIndex >= memoryIndex;
    }

    /** Returns the registration once both logs have committed it, and zero until then. */
    long advance(MemoryState memory, long appliedMemoryIndex) {
        boolean rejected =
                memoryIndex != 0 && appliedMemoryIndex >= memoryIndex && memory.registration() != registration;
        if (!isCurrent() || rejected) {
            leadership = logs.leadership();
            memoryIndex = 0;
            if (leadership != 0) {
                // Clients refuse a lower number than they have seen, and only the epoch rises when old disks go on.
                registration = Math.max(disk.registration() + 1, disk.epoch());
                diskIndex = logs.proposeDisk(new DiskCommand.Register(registration).encode());
            }
        } else if (memoryIndex == 0 && disk.registeredAt() == diskIndex) {
            if (disk.epoch() != memory.epoch()) {
                throw new IllegalStateException("leading epoch " + memory.epoch() + " in epoch " + disk.epoch());
            }
            ByteSink entry = new ByteSink();
            MemoryEntry.begin(entry, registration, 0);
            MemoryEntry.register(entry, logs.name(), disk.settledThrough(), disk.schema());
            memoryIndex = logs.proposeMemory(entry.toByteArray());
        }
        return memoryIndex != 0 && appliedMemoryIndex >= memoryIndex ? registration : 0;
    }
}
