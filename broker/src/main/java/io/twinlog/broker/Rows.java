package io.twinlog.broker;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Value;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the readers of this module's tables share. */
final class Rows {
    private Rows() {}

    /**
     * Reads something for each name in one transaction, with every change that was acknowledged before this call.
     *
     * @param reader adds the steps for one name, and gives what makes the answer of their result
     * @param none the answer for a name that no row can have, which must not fail the others
     */
    static <T> CompletableFuture<List<T>> find(
            Twinlog db, List<String> names, BiFunction<Steps, String, Function<Result, T>> reader, T none) {
        if (!names.stream().allMatch(StandardCharsets.UTF_8.newEncoder()::canEncode)) {
            return findByHalves(db, names, reader, none);
        }
        Steps steps = new Steps();
        List<Function<Result, T>> answers =
                names.stream().map(name -> reader.apply(steps, name)).toList();
        return CompletableFuture.completedFuture(steps)
                .thenCompose(all -> db.reads().runAsync(Prepared.once(all.toProgram()), Arguments.none()))
                .thenApply(result ->
                        answers.stream().map(answer -> answer.apply(result)).toList())
                .exceptionallyCompose(error -> is(error, ErrorCode.TOO_LARGE)
                        ? findByHalves(db, names, reader, none)
                        : CompletableFuture.failedFuture(error));
    }

    private static <T> CompletableFuture<List<T>> findByHalves(
            Twinlog db, List<String> names, BiFunction<Steps, String, Function<Result, T>> reader, T none) {
        if (names.size() == 1) {
            return CompletableFuture.completedFuture(List.of(none));
        }
        int half = names.size() / 2;
        return find(db, names.subList(0, half), reader, none)
                .thenCombine(
                        find(db, names.subList(half, names.size()), reader, none),
                        (first, second) ->
                                Stream.concat(first.stream(), second.stream()).toList());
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
        return list == null
                ? List.of()
                : Arrays.stream(list.split(",", -1))
                        .map(String::strip)
                        .filter(item -> !item.isEmpty())
                        .toList();
    }
}
