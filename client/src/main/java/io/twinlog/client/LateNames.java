package io.twinlog.client;

import io.twinlog.client.internal.Call;
import io.twinlog.client.internal.ColumnNames;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.KeptResults;
import io.twinlog.protocol.Schema;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Asks the nodes for the tables of a late answer, if they may have changed since and did not come with it. */
final class LateNames {
    private LateNames() {}

    /** If no node can tell, the result stays as it is, and reading a row whose names are in doubt throws. */
    static void settle(Calls calls, long deadline, Result result, Consumer<Result> then) {
        ColumnNames names = result.names();
        List<Integer> ids = KeptResults.tablesToName(result.steps()).stream()
                .filter(names::isInDoubt)
                .toList();
        if (ids.isEmpty()) {
            then.accept(result);
            return;
        }

        ask(
                calls,
                deadline,
                new Command.ReadPastTables(result.version(), ids, List.of()),
                tables -> then.accept(
                        tables.map(known -> result.with(names.withPast(known))).orElse(result)));
    }

    /** Yields nothing if no node can tell by the deadline, or a second after the lock manager could not. */
    private static void ask(Calls calls, long deadline, Command.ReadPastTables read, Consumer<Optional<Schema>> then) {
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
}
