package io.twinlog.node.integrity;

import io.twinlog.protocol.Storage;
import io.twinlog.storage.memory.RowHash;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.TableRef;
import java.util.LinkedHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's recent checksums of both kinds of table. */
final class Checksums {
    private static final int REMEMBERED_MARKS = 256;

    final DiskChecksum disk;
    private final LinkedHashMap<Long, ChecksumSample> atMarks = new LinkedHashMap<>();

    Checksums(DiskChecksum disk) {
        this.disk = disk;
    }

    /** Takes the checksum of the memory tables, which must be exactly at the mark. */
    ChecksumSample takeAtMark(long markId, MemoryState memory, RowDigest slice) {
        long running = Stream.concat(
                        Slice.hiddenTables(memory),
                        memory.schema().tables().stream().map(TableRef::of))
                .mapToLong(table -> runningSum(memory, table))
                .sum();
        ChecksumSample reading = new ChecksumSample(Storage.MEMORY, markId, running + slice.sum() + memory.position());
        atMarks.put(markId, reading);
        if (atMarks.size() > REMEMBERED_MARKS) {
            atMarks.pollFirstEntry();
        }
        return reading;
    }

    private static long runningSum(MemoryState memory, TableRef table) {
        return table.onDisk()
                ? 0
                : RowHash.inTable(table.id(), memory.tables().owned(table.id()).checksum());
    }

    /** This node's checksum at the place of another node's, if it knows it. */
    @Nullable
    ChecksumSample atPlaceOf(ChecksumSample other) {
        return other.storage() == Storage.DISK ? disk.at(other.place()) : atMarks.get(other.place());
    }

    @Nullable
    ChecksumSample latestAtMark() {
        return atMarks.isEmpty() ? null : atMarks.lastEntry().getValue();
    }

    void forgetMemory() {
        atMarks.clear();
    }
}
