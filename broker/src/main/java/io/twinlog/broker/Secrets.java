package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Columns;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.TableDefinition;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;

/** The disk table with a random key for each broker, with which it can sign a {@link Resumption} for its successor. */
public final class Secrets {
    private Secrets() {}

    static TableDefinition definition(String tables) {
        return diskTable(tables + "_secrets")
                .key("broker", STRING)
                .column("secret", BYTES)
                .build();
    }

    /** The first call for a broker makes its key. */
    public static CompletableFuture<byte[]> of(Twinlog db, String tables, String broker) {
        byte[] fresh = new byte[32];
        new SecureRandom().nextBytes(fresh);
        String table = definition(tables).name();
        Columns key = with("broker", broker);
        Steps steps = new Steps();
        RowStep stored = steps.get(table, key);
        steps.when(stored.missing(), () -> steps.put(table, key.and("secret", fresh)));
        return db.runAsync(steps)
                .thenApply(result ->
                        result.row(stored).map(row -> row.getBytes("secret")).orElse(fresh));
    }
}
