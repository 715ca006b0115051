package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.client.Columns;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Version;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The version up to which a broker has acted on the changes of users and policies, for one that has no {@link Resumption}s to keep
 * it in. It lies beside the broker's {@linkplain Secrets key}, where no other broker can move it.
 */
public record Checkpoint(Broker broker) {
    /** Empty if there is none of this cluster. */
    public CompletableFuture<Optional<Version>> load() {
        Twinlog db = broker.db();
        return Secrets.tableOf(db, broker.tables(), broker.name())
                .thenCompose(table -> db.reads().getAsync(table, key()))
                .thenApply(found -> found.filter(row -> Rows.has(row, "secret"))
                        .flatMap(row -> Moment.parse(new String(row.getBytes("secret"), UTF_8)))
                        .filter(moment -> moment.cluster() == db.clusterId())
                        .map(Moment::version));
    }

    public CompletableFuture<?> save(Version version) {
        Twinlog db = broker.db();
        return Secrets.tableOf(db, broker.tables(), broker.name()).thenCompose(table -> {
            Steps steps = new Steps();
            steps.put(
                            table,
                            key().and(
                                            "secret",
                                            new Moment(db.clusterId(), version)
                                                    .toString()
                                                    .getBytes(UTF_8)))
                    .quiet();
            return db.runAsync(steps);
        });
    }

    private Columns key() {
        return keyOf(broker.name());
    }

    static Columns keyOf(String broker) {
        return with("broker", broker + "\0checkpoint");
    }
}
