package io.twinlog.management;

import io.twinlog.client.Page;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads one page of a list. Its size and its time are bounded, however few of the table's rows are wanted. */
final class Pages {
    private static final int MOST_ITEMS = 1000;
    private static final int MOST_BYTES = 256 << 10;
    private static final Duration LONGEST = Duration.ofSeconds(1);

    /** @param next see {@link Listing#next} */
    record Found(List<Row> rows, @Nullable String next) {
        <T> List<T> map(Function<Row, T> item) {
            return rows.stream().map(item).toList();
        }
    }

    private Pages() {}

    /** @param wantedAmong is given some rows, and tells which of them belong in the list */
    static Found read(Scope scope, Scan whole, Storage storage, Function<List<Row>, Predicate<Row>> wantedAmong) {
        int limit = limitOf(scope);
        String secret = scope.secret() + " " + whole.table();
        String after = scope.textOrNull("after");
        Cursor start = after == null ? Cursor.START : Cursor.open(after, secret);
        Twinlog db = scope.db().inEpoch(start.epoch());
        Scan scan = new Scan(
                whole.table(),
                whole.index(),
                whole.prefix(),
                whole.from(),
                whole.to(),
                start.after(),
                whole.limit(),
                whole.selection(),
                null);
        long end = System.nanoTime() + LONGEST.toNanos();
        List<Row> found = new ArrayList<>();
        long bytes = 0;
        while (true) {
            Page page = db.reads().scan(scan);
            long epoch = storage == Storage.MEMORY ? page.version().epoch() : 0;
            Predicate<Row> isWanted = wantedAmong.apply(page.rows());
            for (Row row : page.rows().stream().filter(isWanted).toList()) {
                if (found.size() == limit || bytes >= MOST_BYTES) {
                    return new Found(found, new Cursor(epoch, found.getLast().key()).seal(secret));
                }
                found.add(row);
                bytes += row.stored().key().length + row.stored().value().length;
            }
            if (!page.more()) {
                return new Found(found, null);
            }
            scan = page.next(scan);
            if (found.size() == limit || System.nanoTime() - end > 0) {
                return new Found(found, new Cursor(epoch, scan.after()).seal(secret));
            }
        }
    }

    private static int limitOf(Scope scope) {
        String limit = scope.textOrNull("limit");
        if (limit != null && (!limit.matches("[1-9][0-9]{0,3}") || Integer.parseInt(limit) > MOST_ITEMS)) {
            throw scope.arguments().field("limit").bad("expected a number from 1 to " + MOST_ITEMS);
        }
        return limit == null ? MOST_ITEMS : Integer.parseInt(limit);
    }
}
