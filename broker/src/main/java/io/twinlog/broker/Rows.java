package io.twinlog.broker;

import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Value;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the readers of this module's tables share. */
final class Rows {
    private Rows() {}

    /** Whether it is surely fit to be a key, so that it cannot fail a transaction which it shares with others. */
    static boolean fitsAKey(String text) {
        return text.length() < Limits.KEY_BYTES / 4
                && StandardCharsets.UTF_8.newEncoder().canEncode(text);
    }

    static boolean is(Throwable error, ErrorCode code) {
        return TwinlogException.unwrap(error) instanceof TwinlogException failure && failure.code() == code;
    }

    /** Gives each row of a listing, on the client's event thread. */
    static CompletableFuture<Boolean> list(Twinlog db, Scan scan, Consumer<Row> each) {
        return db.reads().scanAsync(scan).thenCompose(page -> {
            page.rows().forEach(each);
            return page.more() ? list(db, page.next(scan), each) : CompletableFuture.completedFuture(true);
        });
    }

    /** Tries again after each failure, while the client and the table exist. */
    static void readUntilDone(Twinlog db, Supplier<CompletableFuture<?>> read, int failures) {
        var unused = read.get().whenComplete((done, error) -> {
            if (error != null && !db.isClosed() && !is(error, ErrorCode.NO_SUCH_TABLE)) {
                db.threads().backOff(failures, () -> readUntilDone(db, read, failures + 1));
            }
        });
    }

    /** Whether it has a value there. The table may have yet to get the column. */
    static boolean has(Row row, String column) {
        for (Column known : row.table().definition().columns()) {
            if (known.name().equals(column)) {
                return !row.isNull(column);
            }
        }
        return false;
    }

    static @Nullable String text(Row row, String column) {
        return has(row, column) ? row.getString(column) : null;
    }

    static Value valueOf(@Nullable String text) {
        return text == null ? Value.NULL : Value.of(text);
    }

    /** The items of a list with commas. */
    static List<String> items(@Nullable String list) {
        if (list == null || list.isBlank()) {
            return List.of();
        } else if (list.indexOf(',') < 0) {
            return List.of(list.strip());
        }
        List<String> items = new ArrayList<>();
        for (String item : list.split(",", -1)) {
            if (!item.isBlank()) {
                items.add(item.strip());
            }
        }
        return items;
    }
}
