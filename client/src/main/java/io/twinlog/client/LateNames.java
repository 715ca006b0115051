package io.twinlog.client;

import io.twinlog.client.core.Call;
import io.twinlog.client.core.Catalog;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StepResult;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds the names for the rows of an answer that was lost while the schema changed. The nodes remember their recent changes. */
final class LateNames {
    private LateNames() {}

    /** If no node can tell, the result stays as it is, and reading a row whose names are in doubt throws. */
    static void settle(Calls calls, long deadline, Result result, Consumer<Result> then) {
        List<Integer> ids = result.steps().stream()
                .flatMap(LateNames::tableOfRows)
                .distinct()
                .toList();
        if (ids.isEmpty()) {
            then.accept(result);
            return;
        }
        Catalog catalog = calls.client().catalog;
        ask(
                calls,
                deadline,
                new Command.ReadPastTables(result.version(), ids, List.of()),
                tables -> then.accept(
                        tables.map(known -> result.with(catalog.namesOf(known))).orElse(result)));
    }

    /** Yields nothing if no node can tell by the deadline, or a second after the lock manager could not. */
    static void ask(Calls calls, long deadline, Command.ReadPastTables read, Consumer<Optional<Schema>> then) {
        long now = calls.timing().now();
        long time = deadline - now;
        if (time <= 0) {
            then.accept(Optional.empty());
            return;
        }
        Call.Terms terms = new Call.Terms(now + time, time, 0, null, Call.Terms.ALWAYS);
        calls.submit(
                read,
                null,
                false,
                terms,
                (tables, error) -> then.accept(
                        Optional.ofNullable(tables).map(known -> Schema.read(new ByteSource(known.encoded())))));
    }

    private static Stream<Integer> tableOfRows(StepResult step) {
        if (step instanceof StepResult.OneRow one && one.row() != null) {
            return Stream.of(one.tableId());
        } else if (step instanceof StepResult.Tally tally) {
            return Stream.of(tally.tableId());
        }
        return step instanceof StepResult.Rows page ? Stream.of(page.tableId()) : Stream.empty();
    }
}
