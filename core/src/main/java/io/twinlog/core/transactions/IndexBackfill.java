package io.twinlog.core.transactions;

import io.twinlog.core.state.TableRef;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds the entries of one page of a table's rows to an index that is being built. */
public final class IndexBackfill implements Operation {
    private static final int PAGE_ROWS = 256;
    private static final int PAGE_BYTES = 1 << 20;

    private final String tableName;
    private final int indexId;
    private final byte @Nullable [] after;
    private byte @Nullable [] next;
    private long bytes;

    /** @param after null for the first page */
    public IndexBackfill(String tableName, int indexId, byte @Nullable [] after) {
        this.tableName = tableName;
        this.indexId = indexId;
        this.after = after;
    }

    /** Where the page after the last run's starts, or null if there is none. */
    public byte @Nullable [] next() {
        return next;
    }

    @Override
    public void run(Workspace workspace, ByteSink result) {
        Table table = workspace.schema().table(tableName);
        Index index = SchemaChanges.building(table, indexId);
        List<StoredRow> page = new ArrayList<>();
        next = null;
        bytes = 0;
        workspace.scan(TableRef.of(table), KeyRange.whole(table, after), PAGE_ROWS, false, row -> {
            page.add(row);
            bytes += row.value().length;
            next = page.size() == PAGE_ROWS || bytes >= PAGE_BYTES ? row.key() : null;
            return next == null;
        });
        new Indexes(table).addExisting(workspace, index.id(), page);
    }
}
