package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Values;
import io.twinlog.transactions.state.AddedColumns;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.TableRef;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Writes the {@linkplain Table#withStamps stamps} of rows. See journal/row-stamps.md. */
final class RowStamps {
    private RowStamps() {}

    static Table addTo(Table table, MemoryState state) {
        return table.hasStamps() ? table : table.withStamps(next(state));
    }

    /** Gives the row to store in place of a whole new one. A write that changes nothing keeps the old stamp. */
    static byte[] stamp(TableRef rows, byte[] value, byte @Nullable [] old, Workspace workspace) {
        Table table = rows.onDisk() ? workspace.schema().withId(rows.id()) : null;
        if (table == null || !table.hasStamps()) {
            return value;
        }
        if (old != null) {
            ByteSink whole = new ByteSink().writeRaw(old);
            var _ = Objects.requireNonNull(AddedColumns.of(table)).complete(whole, 0);
            byte[] before = whole.toByteArray();
            int at = startIn(before, table);
            if (before[at] == Values.INT64 && Arrays.equals(before, with(value, Values.bits(before, at), table))) {
                return before;
            }
        }
        byte[] stamped = with(value, next(workspace.state), table);
        Failure.checkLimit(stamped.length, Limits.ROW_BYTES, "bytes in a row");
        return stamped;
    }

    private static int startIn(byte[] value, Table table) {
        return StoredRow.columnStart(value, 0, table.stampSlot() - table.keyColumns());
    }

    private static byte[] with(byte[] value, long stamp, Table table) {
        int at = startIn(value, table);
        int end = Values.end(value, at);
        return new ByteSink(value.length + Long.BYTES)
                .writeRaw(value, 0, at)
                .writeByte(Values.INT64)
                .writeLong(stamp)
                .writeRaw(value, end, value.length - end)
                .toByteArray();
    }

    /** The count begins again in a new lock manager. But that is at a later position than any stamp that was published. */
    private static long next(MemoryState state) {
        return scatter(scatter(scatter(state.epoch()) + state.position()) + state.countStamp()) | 1;
    }

    private static long scatter(long number) {
        return new SplittableRandom(number).nextLong();
    }
}
