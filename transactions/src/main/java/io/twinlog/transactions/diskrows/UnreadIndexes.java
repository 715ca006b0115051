package io.twinlog.transactions.diskrows;

import io.twinlog.protocol.Index;
import io.twinlog.protocol.Schema;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;

/**
 * Nothing reads an index while it is built, unless it is unique. So its entries are left out of the recent writes, and a
 * later fetch counts only if the table store had them all. It changes only at a safepoint.
 */
final class UnreadIndexes {
    private final IntHashSet building = new IntHashSet();

    /** The tables with recent writes. No later write of theirs may be left out, even if a rollback resumes a build. */
    private final IntHashSet kept = new IntHashSet();

    private final Long2LongHashMap skippedThrough = new Long2LongHashMap(-1);
    private Schema schema = Schema.EMPTY;

    @SuppressWarnings("ReferenceEquality") // A schema is never changed in place, and comparing two is slow.
    void follow(Schema next) {
        if (next != schema) {
            schema = next;
            building.clear();
            next.tables().stream()
                    .flatMap(table -> table.indexes().stream())
                    .filter(index -> index.state() == Index.State.BUILDING
                            && !index.definition().unique())
                    .forEach(index -> building.add(index.id()));
        }
    }

    /** Returns whether to leave out this write. */
    boolean skips(int tableId, long diskIndex) {
        if (building.contains(tableId) && !kept.contains(tableId)) {
            skippedThrough.put(tableId, diskIndex);
            return true;
        }
        kept.add(tableId);
        return false;
    }

    boolean areAllIn(FetchResult found) {
        return skippedThrough.isEmpty() || skippedThrough.get(found.wanted().tableId()) <= found.oldest();
    }

    /** There are no recent writes any more. */
    void clear() {
        kept.clear();
        skippedThrough.clear();
    }
}
