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

/** What the readers of the brokers' tables share. */
public final class Rows {
    private Rows() {}

    /** Whether it is surely fit to be a key, so that it cannot fail a transaction which it shares with others. */
    static boolean fitsAKey(String text) {
        return text.length() < Limits.KEY_BYTES / 4 && isWellFormed(text);
    }

    /** Whether it has no half of a surrogate pair. */
    static boolean isWellFormed(String text) {
        for (int at = 0; at < text.length(); at++) {
            if (Character.isSurrogate(text.charAt(at))) {
                return StandardCharsets.UTF_8.newEncoder().canEncode(text);
            }
        }
        return true;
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

    /** Completes on the client's event thread. */
    static CompletableFuture<Boolean> after(Twinlog db, long nanos) {
        CompletableFuture<Boolean> passed = new CompletableFuture<>();
        db.threads().after(nanos, () -> passed.complete(true));
        return passed;
    }

    /** Whether it has a value there. The table may have yet to get the column. */
    static boolean has(Row row, String column) {
        return hasColumn(row, column) && !row.isNull(column);
    }

    private static boolean hasColumn(Row row, String column) {
        List<Column> columns = row.table().definition().columns();
        for (int i = 0; i < columns.size(); i++) {
            if (columns.get(i).name().equals(column)) {
                return true;
            }
        }
        return false;
    }

    public static @Nullable String text(Row row, String column) {
        return hasColumn(row, column) ? requiredText(row, column) : null;
    }

    /** It fails if the column is gone. */
    static @Nullable String requiredText(Row row, String column) {
        Value value = row.value(column);
        // For a value of another type, the row names the error.
        return value instanceof Value.Text text
                ? text.value()
                : value instanceof Value.Null ? null : row.getString(column);
    }

    public static Value valueOf(@Nullable String text) {
        return text == null ? Value.NULL : Value.of(text);
    }

    /** None if the table lacks the column. */
    public static List<String> items(Row row, String column) {
        return items(text(row, column));
    }

    /** The items of a list with commas. */
    public static List<String> items(@Nullable String list) {
        if (list == null || list.isBlank()) {
            return List.of();
        } else if (list.indexOf(',') < 0) {
            return List.of(list.strip());
        }
        List<String> items = new ArrayList<>();
        for (int start = 0, end; start < list.length(); start = end + 1) {
            end = list.indexOf(',', start);
            end = end < 0 ? list.length() : end;
            String item = list.substring(start, end).strip();
            if (!item.isEmpty()) {
                items.add(item);
            }
        }
        return items;
    }
}
