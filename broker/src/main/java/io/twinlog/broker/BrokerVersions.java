package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The least version of a plugin, an agent or an adapter that may admit devices. A version is the middle number of a release.
 *
 * <p>Brokers before version 8 do not read it. But each of their admissions writes a number to a column that later ones leave alone,
 * so giving that column another type locks them out, whether they run or start anew, and whatever their rights. The agents
 * of RabbitMQ admit by {@link LastUsers} instead.
 */
public final class BrokerVersions {
    public static final int CURRENT = 8;

    /** That of an adapter which names none. */
    public static final int UNNAMED = 7;

    private static final Columns KEY = with("of", "brokers");
    private static final String LEAST = "least";

    private final String table;
    private volatile long least;

    BrokerVersions(String tables) {
        this.table = definition(tables).name();
    }

    static TableDefinition definition(String tables) {
        return diskTable(tables + "_versions")
                .key("of", STRING)
                .column(LEAST, INT64)
                .build();
    }

    /** The brokers before version 8 that have a device connected, and the agents whose older adapters have had one. It blocks. */
    public static SortedSet<String> olderBrokers(Twinlog db, String tables) {
        NavigableSet<String> older = db.reads()
                .list(Scan.of(Devices.tableOf(tables)))
                .filter(row -> Rows.has(row, Device.FORMER_CONNECTED_AT))
                .map(row -> Device.of(row).broker())
                .collect(Collectors.toCollection(TreeSet::new));
        Questions.withOlderAdapters(db, tables).forEach(older::add);
        return older;
    }

    /** From now on, nothing older than this release admits a device. It blocks, and may be repeated. */
    public static void refuseOlder(Twinlog db, String tables) {
        String clients = Devices.tableOf(tables);
        TableChange lock = TableChange.NONE.add(Device.FORMER_CONNECTED_AT, BOOL);
        boolean hasNumbers = db.tables().schema().find(clients).stream()
                .anyMatch(
                        found -> found.definition().columns().contains(new Column(Device.FORMER_CONNECTED_AT, INT64)));
        db.tables().change(clients, hasNumbers ? lock.drop(Device.FORMER_CONNECTED_AT) : lock);
        LastUsers.refuseOlderAgents(db, tables);
        String table = definition(tables).name();
        var unused = db.transact(tx ->
                tx.put(table, KEY.and(LEAST, Math.max(CURRENT, leastIn(tx.getForUpdate(table, KEY))))));
    }

    private static long leastIn(Optional<Row> row) {
        return row.filter(found -> Rows.has(found, LEAST))
                .map(found -> found.getLong(LEAST))
                .orElse(0L);
    }

    TableWatch watch(Twinlog db) {
        return new TableWatch(
                db,
                table,
                List.of(),
                change -> least = leastIn(Optional.ofNullable(change.newRow())),
                () -> Rows.readUntilDone(db, () -> read(db), 0));
    }

    CompletableFuture<?> read(Twinlog db) {
        return db.reads().getAsync(table, KEY).thenAccept(row -> least = leastIn(row));
    }

    /** Says why a program of this version may admit no device, if that is so. It does not wait. */
    public Optional<TwinlogException> refusalOf(String program, int version) {
        return version >= least
                ? Optional.empty()
                : Optional.of(TwinlogException.of(
                        ErrorCode.UNAVAILABLE,
                        "%s has version %d, and the cluster takes only %d or later. Upgrade it"
                                .formatted(program, version, least)));
    }
}
