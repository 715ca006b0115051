package io.twinlog.bench.tables;

import io.twinlog.core.memory.MemoryTable;
import io.twinlog.core.memory.RowKey;
import io.twinlog.core.memory.TableAccess;
import io.twinlog.protocol.ByteSink;
import java.util.ArrayList;
import java.util.List;

/** The writes of one call, which can be taken back if the call meets a latch. Old values are appended to one sink. */
final class UndoableWrites {
    private static final class Write {
        final RowKey key = new RowKey();
        MemoryTable table;
        int oldOffset;
        int oldLength;

        Write(MemoryTable table) {
            this.table = table;
        }
    }

    private final TableAccess access;
    private final boolean mayMeetLatches;
    private final ByteSink old;
    private final List<Write> writes = new ArrayList<>();
    private int count;

    UndoableWrites(TableAccess access, boolean mayMeetLatches, ByteSink old) {
        this.mayMeetLatches = mayMeetLatches;
        this.access = access;
        this.old = old;
    }

    void begin() {
        count = 0;
    }

    /** The key's bytes must stay as they are until the call ends. */
    int put(MemoryTable table, RowKey key, byte[] value, int length) {
        return note(table, key, old.size(), access.put(table, key, value, 0, length, old));
    }

    int remove(MemoryTable table, RowKey key) {
        return note(table, key, old.size(), access.remove(table, key, old));
    }

    void undo() {
        while (count > 0) {
            Write write = writes.get(--count);
            int outcome = write.oldLength == MemoryTable.ABSENT
                    ? access.remove(write.table, write.key, old)
                    : access.put(write.table, write.key, old.array(), write.oldOffset, write.oldLength, old);
            if (outcome == TableAccess.BUSY) {
                throw new IllegalStateException("an undo met a latch");
            }
        }
    }

    private int note(MemoryTable table, RowKey key, int oldOffset, int outcome) {
        if (outcome != TableAccess.BUSY && mayMeetLatches) {
            if (count == writes.size()) {
                writes.add(new Write(table));
            }
            Write write = writes.get(count++);
            write.table = table;
            write.key.set(key.array(), key.offset(), key.length(), key.hash());
            write.oldOffset = oldOffset;
            write.oldLength = outcome;
        }
        return outcome;
    }
}
