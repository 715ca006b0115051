package io.twinlog.cli;

import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;

/** What rows had left of their time to live when an export began. A file has it as one more column. */
final class TimeLeft {
    /** No table's column can have this name. */
    static final Column COLUMN = new Column("$ttlMs", ColumnType.INT64);

    private final boolean exported;
    private final long nowMillis;

    TimeLeft(Twinlog db, Table table) {
        exported = table.expires();
        nowMillis = exported ? db.tables().expiryTimeMillis(table) : 0;
    }

    boolean isExported() {
        return exported;
    }

    /** Null for a row that has no time to live. */
    Value of(Row row) {
        if (!(row.table().expires() && row.value(Table.TTL) instanceof Value.Int64(long deadline))) {
            return Value.NULL;
        } else if (!exported) {
            throw ErrorCode.CONFLICT.failure("the table's rows began to have times to live while this command ran");
        }
        return Value.of(Math.clamp(deadline - nowMillis, 1, Limits.ROW_MAX_TTL_MS));
    }
}
