package io.twinlog.bench.wave;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.bench.load.Names;
import io.twinlog.bench.load.TableLoader;
import io.twinlog.client.Columns;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.TableDefinition;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The wave's tables, and the loading of those on disk. */
final class WaveTables {
    private static final int FILLER_ROW_BYTES = 4000;
    private static final int FILLER_ROWS_PER_PART = 250_000;
    private static final List<String> TOPICS = IntStream.range(0, Devices.MOST_TOPICS)
            .mapToObj(number -> "commands/" + number + "/#")
            .toList();

    final TableDefinition users;
    final TableDefinition permissions;
    final TableDefinition queues;
    final TableDefinition clients;
    final TableDefinition connections;
    final TableDefinition subscriptions;
    final TableDefinition queueOwners;
    private final TableDefinition filler;
    private final WaveOptions options;

    WaveTables(WaveOptions options) {
        this.options = options;
        String prefix = Objects.requireNonNullElse(options.tablePrefix, "wave_");
        users = diskTable(prefix + "users")
                .key("name", STRING)
                .column("revision", INT64)
                .column("filler", BYTES)
                .column("enabled", BOOL)
                .build();
        permissions = diskTable(prefix + "permissions")
                .key("name", STRING)
                .column("revision", INT64)
                .column("filler", BYTES)
                .build();
        queues = diskTable(prefix + "queues")
                .key("name", STRING)
                .column("declaration", INT64)
                .column("filler", BYTES)
                .build();
        clients = memoryTable(prefix + "clients")
                .key("id", STRING)
                .column("connection", BYTES)
                .column("broker", INT64)
                .unordered()
                .build();
        connections = memoryTable(prefix + "connections")
                .key("id", BYTES)
                .column("client", STRING)
                .column("user", STRING)
                .column("filler", BYTES)
                .unordered()
                .build();
        subscriptions = memoryTable(prefix + "subscriptions")
                .key("connection", BYTES)
                .key("topic", STRING)
                .column("granted", BOOL)
                .unordered()
                .build();
        queueOwners = memoryTable(prefix + "queue_owners")
                .key("name", STRING)
                .column("connection", BYTES)
                .unordered()
                .build();
        filler = diskTable(prefix + "filler")
                .key("number", INT64)
                .column("filler", BYTES)
                .build();
    }

    /** A topic filter. */
    static String topic(int number) {
        return TOPICS.get(number);
    }

    /** The number of a topic filter, or -1. */
    static int topicNumber(String topic) {
        return TOPICS.indexOf(topic);
    }

    void load(Twinlog db, Consumer<String> progress) {
        Names names = options.names();
        TableLoader loader = new TableLoader(db, progress);
        loader.createEmpty(List.of(users, permissions, queues, clients, connections, subscriptions, queueOwners));
        if (options.indexed) {
            db.tables().createIndex(connections.name(), new IndexDefinition("by_user", List.of("user"), false));
        }
        int bytes = options.userBytes;
        loader.fill(
                users,
                0,
                options.userCount(),
                bytes,
                null,
                (row, user) -> row.add(Names.name(user))
                        .add(0)
                        .add(names.filler(user, bytes))
                        .add(true));
        loader.fill(
                permissions,
                0,
                options.userCount(),
                bytes,
                null,
                (row, user) -> row.add(Names.name(user)).add(0).add(names.filler(~user, bytes)));
        if (options.fillerGb > 0) {
            loadFiller(db, loader, names, progress);
        }
    }

    /** A part's last row is written after all its others, so a later run can tell which parts it may skip. */
    private void loadFiller(Twinlog db, TableLoader loader, Names names, Consumer<String> progress) {
        db.tables().create(filler);
        int rows = (int) (options.fillerGb * 1e9 / FILLER_ROW_BYTES);
        for (int first = 0; first < rows; first += FILLER_ROWS_PER_PART) {
            int last = Math.min(rows, first + FILLER_ROWS_PER_PART) - 1;
            if (db.get(filler.name(), Columns.with("number", last)).isEmpty()) {
                loader.fill(
                        filler,
                        first,
                        last,
                        FILLER_ROW_BYTES,
                        null,
                        (row, number) -> row.add(number).add(names.filler(number, FILLER_ROW_BYTES)));
                db.put(filler.name(), Columns.with("number", last).and("filler", names.filler(last, FILLER_ROW_BYTES)));
                progress.accept("  %.1f GB of filler".formatted((last + 1) / 1e9 * FILLER_ROW_BYTES));
            }
        }
    }
}
