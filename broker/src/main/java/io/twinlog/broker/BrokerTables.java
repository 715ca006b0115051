package io.twinlog.broker;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes the tables that brokers share, and adds the columns that those of an earlier release lack. */
public final class BrokerTables {
    /** What the tables' names start with, unless another is given. */
    public static final String DEFAULT = "mqtt";

    private BrokerTables() {}

    /** It needs the right {@code admin} only if something is missing. It replaces dropped policies with none. */
    public static CompletableFuture<?> create(Twinlog db, String tables) {
        return new Policies(tables, warning -> {})
                .createEmpty(db)
                .thenCompose(made -> createKeepingPolicies(db, tables));
    }

    /** The same, but it fails if the policies were dropped. */
    public static CompletableFuture<?> createKeepingPolicies(Twinlog db, String tables) {
        return createBesideTheRegistry(db, tables)
                .thenCompose(made -> new Devices(db, tables).registry("").createTablesAsync())
                .thenCompose(made -> LastUsers.createTable(db, tables))
                .thenCompose(made -> Queues.createTables(db, tables));
    }

    static CompletableFuture<?> createBesideTheRegistry(Twinlog db, String tables) {
        return new Policies(tables, warning -> {})
                .create(db)
                .thenCompose(made -> createOwn(db, tables))
                .thenCompose(made -> new Users(tables, warning -> {}).create(db));
    }

    /** Those that only brokers write. A running broker makes no others again, since an empty table of policies allows everything. */
    static CompletableFuture<?> createOwn(Twinlog db, String tables) {
        CompletableFuture<?> made = CompletableFuture.completedFuture(true);
        for (TableDefinition table : List.of(
                ConnectionCounts.definition(tables),
                Kicks.definition(tables),
                Bans.definition(tables),
                Inquiries.definition(tables),
                Sessions.definition(tables),
                SessionStores.definition(tables),
                Questions.definition(tables),
                Heirs.definition(tables),
                Tenants.definition(tables),
                BrokerVersions.definition(tables),
                Secrets.definition(tables))) {
            made = made.thenCompose(before -> db.tables().createAsync(table));
        }
        return made.thenCompose(all -> Sessions.addColumns(db, tables));
    }

    /** So that sessions can be assigned before any broker has joined. */
    public static CompletableFuture<?> createHeirs(Twinlog db, String tables) {
        return db.tables().createAsync(Heirs.definition(tables));
    }

    /** It needs the right {@code admin} only if they are missing. */
    static CompletableFuture<?> addColumns(Twinlog db, String table, TableChange columns) {
        return db.tables()
                .schemaAsync()
                .thenCompose(schema -> schema.find(table)
                                .filter(found -> columns.additions().stream()
                                        .allMatch(added ->
                                                found.definition().columns().contains(added.column())))
                                .isPresent()
                        ? CompletableFuture.completedFuture(true)
                        : db.tables().changeAsync(table, columns).thenApply(added -> true));
    }
}
