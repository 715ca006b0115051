package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.STRING;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.TableDefinition;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The random key of each broker, with which it can sign a {@link Resumption} for its successor.
 *
 * <p>A right covers a whole table, so a broker with {@linkplain BrokerRights a credential of its own} has a table of its own. The
 * others share one.
 */
public final class Secrets {
    private static final int KEY_BYTES = 32;
    private static final int DIGEST_LETTERS = 24;

    private Secrets() {}

    /** That of the shared table. */
    static TableDefinition definition(String tables) {
        return named(tables + "_secrets");
    }

    private static TableDefinition named(String table) {
        return diskTable(table).key("broker", STRING).column("secret", BYTES).build();
    }

    /** Not every name of a broker would do in that of a table. */
    private static String ownTable(String tables, String broker) {
        return tables + "_secret_"
                + PasswordHash.fingerprint(broker.getBytes(UTF_8)).substring(0, DIGEST_LETTERS);
    }

    /** Gives a broker a table of its own, and returns its name. The broker keeps its key and its {@link Checkpoint}, and so its devices. */
    static String separate(Twinlog db, String tables, String broker) {
        byte[] key = of(db, tables, broker).join();
        Optional<Row> checkpoint = db.reads().get(tableOf(db, tables, broker).join(), Checkpoint.keyOf(broker));
        String own = ownTable(tables, broker);
        db.tables().create(named(own));
        db.put(own, with("broker", broker).and("secret", key));
        checkpoint.ifPresent(row -> db.put(own, Checkpoint.keyOf(broker).and("secret", row.getBytes("secret"))));
        return own;
    }

    /** The table that has this broker's row. */
    static CompletableFuture<String> tableOf(Twinlog db, String tables, String broker) {
        String own = ownTable(tables, broker);
        return db.tables()
                .schemaAsync()
                .thenApply(schema ->
                        schema.find(own).isPresent() ? own : definition(tables).name());
    }

    /** The first call for a broker makes its key. */
    public static CompletableFuture<byte[]> of(Twinlog db, String tables, String broker) {
        return tableOf(db, tables, broker)
                .thenCompose(table -> keyIn(db, table, broker))
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        Rows.is(error, ErrorCode.FORBIDDEN)
                                ? TwinlogException.of(
                                        ErrorCode.FORBIDDEN,
                                        "the credential is not for the broker " + broker
                                                + ". Make one with: twinlog brokers add " + broker + " --tables "
                                                + tables)
                                : error));
    }

    private static CompletableFuture<byte[]> keyIn(Twinlog db, String table, String broker) {
        byte[] fresh = new byte[KEY_BYTES];
        new SecureRandom().nextBytes(fresh);
        Columns key = with("broker", broker);
        Steps steps = new Steps();
        RowStep stored = steps.get(table, key);
        steps.when(stored.missing(), () -> steps.put(table, key.and("secret", fresh)));
        return db.runAsync(steps)
                .thenApply(result ->
                        result.row(stored).map(row -> row.getBytes("secret")).orElse(fresh));
    }
}
