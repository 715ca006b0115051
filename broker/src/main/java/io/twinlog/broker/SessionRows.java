package io.twinlog.broker;

import static io.twinlog.client.Columns.with;

import io.twinlog.client.Row;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Reads and changes rows of {@link Sessions} for somebody who does not have their client IDs. */
record SessionRows(Twinlog db, String tables) {
    static final int BATCH = 64;

    /** Their disk commits share a flush. */
    private static final int BATCHES_AT_ONCE = 8;

    String table() {
        return Sessions.tableOf(tables);
    }

    Holders holdersIn(Row row) {
        return Sessions.holdersIn(row, db.clusterId());
    }

    CompletableFuture<Holders> read(String clientId) {
        return Rows.fitsAKey(clientId)
                ? db.reads().getAsync(table(), with("client", clientId)).thenApply(this::holdersIfAny)
                : CompletableFuture.completedFuture(Holders.NONE);
    }

    /** In the order of the IDs. */
    CompletableFuture<Map<String, Holders>> read(Collection<String> clientIds) {
        Map<String, Holders> found = new ConcurrentHashMap<>();
        List<String> all = List.copyOf(clientIds);
        return inBatches(all, batch -> readAll(batch, this::read).thenAccept(found::putAll))
                .thenApply(done -> {
                    Map<String, Holders> rows = new LinkedHashMap<>();
                    all.forEach(clientId -> rows.put(clientId, Objects.requireNonNull(found.get(clientId))));
                    return rows;
                });
    }

    /**
     * Each change commits only if its row is still as it was read.
     *
     * @param thread on which to work out the changes
     */
    CompletableFuture<Boolean> change(
            List<String> clientIds, BiFunction<String, Holders, Holders> change, Executor thread) {
        return inBatches(
                clientIds,
                batch -> db.transactAsync(transaction -> readAll(
                                batch,
                                clientId -> transaction
                                        .getAsync(table(), with("client", clientId))
                                        .thenApply(this::holdersIfAny))
                        .thenApplyAsync(
                                rows -> {
                                    rows.forEach((id, row) -> write(transaction, id, row, change.apply(id, row)));
                                    return true;
                                },
                                thread)));
    }

    /** A few at a time. */
    static CompletableFuture<Boolean> inBatches(
            List<String> clientIds, Function<List<String>, CompletableFuture<?>> action) {
        CompletableFuture<Boolean> start = new CompletableFuture<>();
        CompletableFuture<?>[] lanes = new CompletableFuture<?>[BATCHES_AT_ONCE];
        Arrays.fill(lanes, start);
        for (int first = 0; first < clientIds.size(); first += BATCH) {
            List<String> batch = clientIds.subList(first, Math.min(first + BATCH, clientIds.size()));
            int lane = first / BATCH % lanes.length;
            lanes[lane] = lanes[lane].thenCompose(before -> action.apply(batch));
        }
        start.complete(true);
        return CompletableFuture.allOf(lanes).thenApply(all -> true);
    }

    private static CompletableFuture<Map<String, Holders>> readAll(
            List<String> clientIds, Function<String, CompletableFuture<Holders>> read) {
        Map<String, Holders> rows = new LinkedHashMap<>();
        CompletableFuture<?> all = CompletableFuture.completedFuture(true);
        for (String clientId : clientIds) {
            all = all.thenAcceptBoth(read.apply(clientId), (before, row) -> rows.put(clientId, row));
        }
        return all.thenApply(done -> rows);
    }

    private Holders holdersIfAny(Optional<Row> row) {
        return row.map(this::holdersIn).orElse(Holders.NONE);
    }

    private void write(Transaction transaction, String clientId, Holders before, Holders after) {
        if (after.equals(before)) {
            return;
        } else if (after.isEmpty()) {
            transaction.delete(table(), with("client", clientId));
        } else {
            transaction.upsert(table(), Sessions.rowOf(clientId, after, db.clusterId()));
        }
    }
}
