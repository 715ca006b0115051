package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the index entries that some coming writes will change. It needs the old rows, so it runs once those are in the cache. */
final class EntryPrefetcher {
    /** Past this many bytes of entries, the rest are not loaded ahead. */
    private static final int MOST_BYTES = 64 << 10;

    private static final int KEPT_BYTES = 2 * MOST_BYTES;
    private static final byte[] NOTHING = {};

    private static final class Write {
        @Nullable
        MemoryTable table;

        final RowKey key = new RowKey();
        byte[] value = NOTHING;
        int offset;
        int length;
    }

    private final TableAccess access;
    private final TreePrefetcher prefetcher;
    private final EntryKeys before = new EntryKeys();
    private final EntryKeys after = new EntryKeys();
    private final ByteSink oldValue = new ByteSink();
    private final List<Write> writes = new ArrayList<>();
    private final List<RowKey> entries = new ArrayList<>();
    private ByteSink entryBytes = new ByteSink();
    private int writeCount;
    private int entryCount;

    EntryPrefetcher(TableAccess access, TreePrefetcher prefetcher) {
        this.prefetcher = prefetcher;
        this.access = access;
    }

    void add(MemoryTable table, RowKey key, byte[] value, int offset, int length) {
        if (writeCount == writes.size()) {
            writes.add(new Write());
        }
        Write write = writes.get(writeCount++);
        write.table = table;
        write.key.set(key.array(), key.offset(), key.length(), key.hash());
        write.value = value;
        write.offset = offset;
        write.length = length;
    }

    boolean isEmpty() {
        return writeCount == 0;
    }

    /** Notes the entries with the prefetcher. They stay valid until the next call. */
    void noteEntries() {
        if (entryBytes.array().length > KEPT_BYTES) {
            entryBytes = new ByteSink();
            entries.clear();
        }
        entryBytes.truncate(0);
        entryCount = 0;
        for (int i = 0; i < writeCount && entryBytes.size() < MOST_BYTES; i++) {
            Write write = writes.get(i);
            noteEntries(Objects.requireNonNull(write.table), write);
        }
        oldValue.clear(KEPT_BYTES);
        clear();
    }

    void clear() {
        for (int i = 0; i < writeCount; i++) {
            Write write = writes.get(i);
            write.key.set(NOTHING, 0, 0, RowKey.UNHASHED);
            write.value = NOTHING;
        }
        writeCount = 0;
    }

    private void noteEntries(MemoryTable table, Write write) {
        SecondaryIndex[] indexes = table.secondaries;
        oldValue.truncate(0);
        int oldLength = access.peek(table, write.key, oldValue);
        if (oldLength == write.length
                && (oldLength < 0
                        || before.wouldStay(
                                indexes, write.key, oldValue, 0, write.value, write.offset, write.length))) {
            return;
        }
        before.derive(indexes, write.key, oldValue.array(), 0, oldLength);
        after.derive(indexes, write.key, write.value, write.offset, write.length);
        for (int i = 0; i < indexes.length; i++) {
            if (before.has(i) && !before.isSameAt(i, after)) {
                note(indexes[i], before.get(i), access.peekedRow);
            }
            if (after.has(i)) {
                note(indexes[i], after.get(i), 0);
            }
        }
    }

    private void note(SecondaryIndex index, RowKey entry, long holder) {
        if (entryCount == entries.size()) {
            entries.add(new RowKey());
        }
        int at = entryBytes.size();
        entryBytes.writeRaw(entry.array(), entry.offset(), entry.length());
        prefetcher.add(
                index.entries(), entries.get(entryCount++).set(entryBytes.array(), at, entry.length(), 0), holder);
    }
}
