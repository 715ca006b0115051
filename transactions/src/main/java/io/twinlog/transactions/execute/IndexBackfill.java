package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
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
    private final Runnable onRead;
    private volatile byte @Nullable [] next;
    private volatile int nextRows = PAGE_ROWS;
    private long bytes;

    /**
     * @param after null for the first page
     * @param onRead runs on the worker, whenever a run has set {@link #next}
     */
    public IndexBackfill(String tableName, int indexId, byte @Nullable [] after, Runnable onRead) {
        this(tableName, indexId, after, PAGE_ROWS, onRead);
    }

    private IndexBackfill(String tableName, int indexId, byte @Nullable [] after, int rows, Runnable onRead) {
        this.tableName = tableName;
        this.indexId = indexId;
        this.after = after;
        this.rows = rows;
        this.onRead = onRead;
    }

    /** The last key of the latest run that read its whole page. Null if the table ended there, or no run has yet. */
    public byte @Nullable [] next() {
        return next;
    }

    /** The page after {@link #next}. */
    public Optional<IndexBackfill> following() {
        return Optional.ofNullable(next).map(key -> new IndexBackfill(tableName, indexId, key, nextRows, onRead));
    }

    public boolean continues(int index, byte @Nullable [] lastKey) {
        return index == indexId && Arrays.equals(lastKey, after);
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
        bytes = 0;
        workspace.scan(TableRef.of(table), KeyRange.whole(table, after), rows, false, row -> {
            page.add(row);
            bytes += row.key().length + row.value().length;
            return !isFull(page);
        });
        if (!workspace.missed().isEmpty()) {
            return;
        }
        int mostRows = index.definition().unique() || !TableRef.of(table).onDisk() ? PAGE_ROWS : MOST_UNCHECKED_ROWS;
        nextRows = Math.clamp((long) USUAL_BYTES * page.size() / Math.max(1, bytes), 1, mostRows);
        next = isFull(page) ? page.getLast().key() : null;
        onRead.run();
        new IndexMaintainer(table).addExisting(workspace, index.id(), page);
    }

    private boolean isFull(List<StoredRow> page) {
        return page.size() == rows || bytes >= PAGE_BYTES;
    }
}
