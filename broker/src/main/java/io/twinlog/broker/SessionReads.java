package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.not;
import static io.twinlog.client.Terms.value;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Reads rows of {@link Sessions} in batches, a few at a time. After a reset every connection with a session wants its own. */
final class SessionReads {
    private final Twinlog db;
    private final TaskThread thread;
    private final BatchedReads<String, Optional<Row>> reads;
    private final List<RowStep> rows = new ArrayList<>();
    private final Prepared program;

    SessionReads(Twinlog db, String table) {
        this.db = db;
        thread = new TaskThread(db.threads()::execute, db.threads().driver());
        reads = new BatchedReads<>(this::readAll, (ids, found) -> {}, Set.of(), thread);
        Steps steps = new Steps();
        for (int i = 0; i < BatchedReads.BATCH; i++) {
            var id = arg(i);
            steps.when(not(equal(id, value(Value.NULL))), () -> rows.add(steps.get(table, with("client", id))));
        }
        program = steps.prepare();
    }

    /** The answer of a read that is sent after this call. It comes on the client's event thread. */
    CompletableFuture<Optional<Row>> read(String clientId) {
        return CompletableFuture.completedFuture(clientId).thenComposeAsync(id -> reads.read(id, false), thread);
    }

    private CompletableFuture<List<Optional<Row>>> readAll(List<String> clientIds) {
        Arguments arguments = new Arguments();
        for (int i = 0; i < rows.size(); i++) {
            arguments.add(i < clientIds.size() ? Value.of(clientIds.get(i)) : Value.NULL);
        }
        return db.reads()
                .runAsync(program, arguments)
                .thenApply(result ->
                        rows.stream().limit(clientIds.size()).map(result::row).toList());
    }
}
