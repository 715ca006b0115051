package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.diskrows.FetchResult;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Adds the entries of one page of a table's rows to an index that is being built. */
public final class IndexBackfill implements Operation {
    private static final int PAGE_ROWS = 256;
    private static final int PAGE_BYTES = 1 << 20;

    /** Entries that need no check and no lock are cheap, so a page on disk may have this many. */
    private static final int MOST_UNCHECKED_ROWS = 1024;

    /** A page of this size is still a small run for its worker. */
    private static final int USUAL_BYTES = 384 << 10;

    private final String tableName;
    private final int indexId;
    private final byte @Nullable [] after;
    private final int rows;

    /** For later pages, from the latest run of any. */
    private final AtomicInteger nextRows;

    private final Runnable onRead;
    private final Runnable onEndKnown;
    private volatile boolean hasEnd;
    private volatile byte @Nullable [] next;

    private long bytes;

    /**
     * @param after null for the first page
     * @param onRead runs on the worker, whenever a run has set {@link #next}
     * @param onEndKnown runs on the loop, if the stored rows have set it before any run
     */
    public IndexBackfill(String tableName, int indexId, byte @Nullable [] after, Runnable onRead, Runnable onEndKnown) {
        this(tableName, indexId, after, new AtomicInteger(PAGE_ROWS), onRead, onEndKnown);
    }

    private IndexBackfill(
            String tableName,
            int indexId,
            byte @Nullable [] after,
            AtomicInteger nextRows,
            Runnable onRead,
            Runnable onEndKnown) {
        this.onEndKnown = onEndKnown;
        this.tableName = tableName;
        this.indexId = indexId;
        this.after = after;
        this.rows = nextRows.get();
        this.nextRows = nextRows;
        this.onRead = onRead;
    }

    /** The page's last key. Null if the table ends in it, or its rows have yet to be read. */
    public byte @Nullable [] next() {
        return next;
    }

    /** The page after {@link #next}. */
    public Optional<IndexBackfill> following() {
        return Optional.ofNullable(next)
                .map(key -> new IndexBackfill(tableName, indexId, key, nextRows, onRead, onEndKnown));
    }

    public boolean continues(int index, byte @Nullable [] lastKey) {
        return index == indexId && Arrays.equals(lastKey, after);
    }

    /** The next page can then be read while this one runs. */
    @Override
    public void onFetched(List<FetchResult> found) {
        if (!hasEnd
                && found.size() == 1
                && found.getFirst().page().more()
                && found.getFirst().bytes() < PAGE_BYTES) {
            List<StoredRow> stored = found.getFirst().page().rows();
            if (stored.size() == rows) {
                endAt(DiskKeys.keyOf(stored.getLast().key()));
                onEndKnown.run();
            }
        }
    }

    private void endAt(byte @Nullable [] key) {
        next = key;
        hasEnd = true;
    }

    @Override
    public void run(Workspace workspace, ByteSink result) {
        Table table = workspace.schema().table(tableName);
        Index index = SchemaChanges.building(table, indexId);
        if (TableRef.of(table).onDisk()) {
            // This spares a run that would be thrown away at its first write.
            var _ = workspace.withLocks();
        }
        List<StoredRow> page = new ArrayList<>();
        byte[] end = TableRef.of(table).onDisk() ? next : null;
        long defaultBytes = TableRef.of(table).onDisk() ? 0 : indexedDefaultBytes(table);
        bytes = 0;
        workspace.scan(TableRef.of(table), KeyRange.whole(table, after), rows, false, row -> {
            page.add(row);
            bytes += row.key().length + row.value().length + defaultBytes;
            return !reaches(page, end) && !isFull(page, end);
        });
        if (!workspace.missed().isEmpty()) {
            return;
        }
        int mostRows = index.definition().unique() || !TableRef.of(table).onDisk() ? PAGE_ROWS : MOST_UNCHECKED_ROWS;
        nextRows.set(Math.clamp((long) USUAL_BYTES * page.size() / Math.max(1, bytes), 1, mostRows));
        endAt(reaches(page, end) ? end : isFull(page, end) ? page.getLast().key() : null);
        onRead.run();
        new IndexMaintainer(table).addExisting(workspace, index.id(), page);
    }

    /** A memory row that gains an entry has all its others made again, and those hold the defaults that the row itself may lack. */
    private static long indexedDefaultBytes(Table table) {
        return table.indexes().stream()
                .filter(index -> index.state() != Index.State.FAILED)
                .flatMap(index -> index.definition().columns().stream())
                .mapToInt(table::slotOf)
                .filter(table::isAdded)
                .mapToLong(slot -> table.encodedDefaultAt(slot).length)
                .sum();
    }

    private static boolean reaches(List<StoredRow> page, byte @Nullable [] end) {
        return end != null
                && !page.isEmpty()
                && Arrays.compareUnsigned(page.getLast().key(), end) >= 0;
    }

    /** A page that has an end takes in the rows that have been added before it, or the later pages would be void. */
    private boolean isFull(List<StoredRow> page, byte @Nullable [] end) {
        return page.size() == (end == null ? rows : 2 * rows) || bytes >= PAGE_BYTES;
    }
}
