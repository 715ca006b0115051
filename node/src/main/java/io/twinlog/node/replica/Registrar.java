package io.twinlog.node.replica;

import io.twinlog.cluster.Logs;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.state.CallId;
import io.twinlog.transactions.state.DiskCommand;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.MemoryEntry;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.SchemaChange;
import java.util.List;

/** Takes a leader through its registration: the next number in the disk log, then the same number in the memory log. */
final class Registrar {
    private static final int FEW_IDS = 1000;
    /** Below the seconds since 2025, to which an era's ids jump. Two eras would share any ids above those. */
    private static final int HIGHEST_ID_AFTER_SKIP = 60_000_000;

    private final Logs logs;
    private final DiskState disk;
    private long leadership;
    private long registration;
    private long diskIndex;
    /** The last entry that this proposed to the disk log. */
    private long lastDiskIndex;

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
        return memoryIndex == 0 ? isOnDisk() : appliedMemoryIndex >= memoryIndex;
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
                boolean skipped = memory.registration() == 0 && registration > disk.registration() + 1;
                lastDiskIndex = skipped ? raiseSchemaToEpoch() : diskIndex;
            }
        } else if (memoryIndex == 0 && isOnDisk()) {
            if (disk.epoch() != memory.epoch()) {
                throw new IllegalStateException("leading epoch " + memory.epoch() + " in epoch " + disk.epoch());
            }
            ByteSink entry = new ByteSink();
            MemoryEntry.begin(entry, registration, 0);
            MemoryEntry.register(entry, logs.name(), disk.settledThrough(), disk.schema());
            memoryIndex = logs.proposeMemory(entry.asBuffer()).index();
        }
        return memoryIndex != 0 && appliedMemoryIndex >= memoryIndex ? registration : 0;
    }

    private boolean isOnDisk() {
        return disk.registeredAt() == diskIndex && disk.applied() >= lastDiskIndex;
    }

    /**
     * An epoch skips numbers if the disks may have gone back. Clients then keep to the highest schema that they have seen,
     * so the epoch begins with a higher one. It is an ordinary commit, which every release can apply. Returns its last entry.
     */
    private long raiseSchemaToEpoch() {
        Schema schema = disk.schema();
        long skipped = disk.epoch() - schema.revision();
        if (skipped <= 0 || !disk.outbox().isEmpty()) {
            return diskIndex;
        }
        SchemaChange raise = new SchemaChange.Edit(
                new SchemaEdit(schema.revision(), disk.epoch(), nextIdAfter(schema, skipped), List.of(), List.of()),
                "");
        byte[] nothing = new byte[0];
        logs.proposeDisk(new DiskCommand.Commit(registration, new CallId(0, 0), nothing, raise, nothing).encode());
        return logs.proposeDisk(new DiskCommand.Settle(registration, List.of(0L), List.of(), List.of()).encode());
    }

    /**
     * Ids skip as far as revisions do, so that two histories from one snapshot share none. They skip only a few if they would
     * reach those of an era. A standby's are its primary's.
     */
    private int nextIdAfter(Schema schema, long skipped) {
        if (Generations.isStandby(disk.epoch())) {
            return schema.nextId();
        }
        int free = firstFreeId(schema);
        boolean inStep = free + skipped <= HIGHEST_ID_AFTER_SKIP;
        return free + (int) (inStep ? skipped : Math.min(skipped, FEW_IDS));
    }

    /** No {@link SchemaPoll} has checked this disk's counter yet, and every disk will store what is made of it. */
    private static int firstFreeId(Schema schema) {
        int free = schema.nextId();
        for (Table table : schema.tables()) {
            free = Math.max(free, table.id() + 1);
            for (Index index : table.indexes()) {
                free = Math.max(free, index.id() + 1);
            }
        }
        return free;
    }
}
