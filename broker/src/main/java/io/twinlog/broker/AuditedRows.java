package io.twinlog.broker;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.SessionAudit.Witness;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Makes rows of {@link Sessions} agree with what a broker says that it has stored. */
record AuditedRows(Broker broker) {
    /** Lists those that have no row, in one call. Gives those whose rows must be corrected. */
    CompletableFuture<List<String>> listIfNew(
            SessionRows rows, List<String> clientIds, Witness present, Executor thread) {
        Steps steps = new Steps();
        Map<String, RowStep> found = new LinkedHashMap<>();
        return CompletableFuture.runAsync(
                        () -> clientIds.forEach(clientId -> {
                            RowStep row = steps.get(rows.table(), with("client", clientId));
                            Holders first = corrected(clientId, Holders.NONE, present);
                            steps.when(
                                    row.missing(),
                                    () -> steps.put(
                                                    rows.table(),
                                                    Sessions.rowOf(
                                                            clientId,
                                                            first,
                                                            rows.db().clusterId()))
                                            .quiet());
                            found.put(clientId, row);
                        }),
                        thread)
                .thenCompose(built -> rows.db().runAsync(steps))
                .thenApplyAsync(
                        result -> found.entrySet().stream()
                                .filter(each -> result.row(each.getValue())
                                        .map(rows::holdersIn)
                                        .filter(row -> !corrected(each.getKey(), row, present)
                                                .equals(row))
                                        .isPresent())
                                .map(Map.Entry::getKey)
                                .toList(),
                        thread);
    }

    CompletableFuture<Boolean> correct(SessionRows rows, List<String> clientIds, Witness witness, Executor thread) {
        return rows.change(clientIds, (clientId, row) -> corrected(clientId, row, witness), thread);
    }

    private Holders corrected(String clientId, Holders listed, Witness witness) {
        return corrected(listed, witness.stampOf(clientId, isPlain(listed)));
    }

    Holders corrected(Holders listed, @Nullable String stamp) {
        return stamp == null
                ? listed.without(broker.name())
                : SessionStamp.parse(stamp)
                        .map(found -> listed.afterFinding(broker.name(), found, History.of(broker.db())))
                        .orElseGet(() -> listed.withAll(List.of(broker.name())));
    }

    boolean isPlain(Holders listed) {
        return !listed.isStaleOn(broker.name()) && !listed.isStampedOn(broker.name());
    }
}
