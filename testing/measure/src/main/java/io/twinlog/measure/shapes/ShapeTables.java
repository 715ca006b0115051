package io.twinlog.measure.shapes;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.Names;
import io.twinlog.bench.load.TableLoader;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.measure.shapes.Shape.DiskRead;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.TableDefinition;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** The tables of a shape. Every shape has them all, and leaves empty those that it does not use. */
final class ShapeTables {
    static final String BY_GROUP = "by_group";
    static final String BY_TAG = "by_tag";
    static final int GRANTS = 3;

    private static final int COLD_ACCOUNT_BYTES = 2000;

    final TableDefinition items;
    final TableDefinition links;
    final TableDefinition children;
    final TableDefinition counters;
    final TableDefinition accounts;
    final TableDefinition plans;
    final TableDefinition grants;
    final TableDefinition events;

    private final Shape shape;
    private final LoadOptions options;

    ShapeTables(Shape shape, LoadOptions options) {
        this.shape = shape;
        this.options = options;
        String prefix = Objects.requireNonNullElse(options.tablePrefix, "shape_");
        items = inMemory(prefix, "items", shape.ordered)
                .key("id", STRING)
                .column("tag", BYTES)
                .column("group", INT64)
                .column("filler", BYTES)
                .build();
        links = inMemory(prefix, "links", shape.ordered)
                .key("tag", BYTES)
                .column("id", STRING)
                .build();
        children = inMemory(prefix, "children", shape.orderedChildren)
                .key("id", STRING)
                .key("number", INT64)
                .build();
        counters = inMemory(prefix, "counters", shape.ordered)
                .key("number", INT64)
                .column("count", INT64)
                .build();
        accounts = diskTable(prefix + "accounts")
                .key("name", STRING)
                .column("plan", INT64)
                .column("profile", BYTES)
                .build();
        plans = diskTable(prefix + "plans")
                .key("plan", INT64)
                .column("quota", INT64)
                .build();
        grants = diskTable(prefix + "grants")
                .key("name", STRING)
                .key("number", INT64)
                .build();
        events = diskTable(prefix + "events").key("number", INT64).build();
    }

    /** The name tells the kind, so that what an interrupted run left is recognised by the next, whatever its shape. */
    private static TableBuilder inMemory(String prefix, String name, boolean ordered) {
        return ordered
                ? memoryTable(prefix + "ordered_" + name)
                : memoryTable(prefix + "hashed_" + name).unordered();
    }

    private List<TableDefinition> all() {
        return List.of(items, links, children, counters, accounts, plans, grants, events);
    }

    /** Makes the tables and indexes, and fills the disk tables that the shape reads. */
    void create(Twinlog db, ItemRows rows, Consumer<String> progress) {
        TableLoader loader = new TableLoader(db, progress);
        loader.createEmpty(all());
        if (shape.indexGroups > 0) {
            db.tables().createIndex(items.name(), new IndexDefinition(BY_GROUP, List.of("group"), false));
        }
        if (shape.uniqueIndex) {
            db.tables().createIndex(items.name(), new IndexDefinition(BY_TAG, List.of("tag"), true));
        }
        if (shape.diskRead == DiskRead.SCAN || shape.someScan) {
            loader.fill(
                    grants,
                    0,
                    options.users * GRANTS,
                    0,
                    null,
                    (row, grant) -> row.add(Names.name(grant / GRANTS)).add(grant % GRANTS));
        }
        if (shape.diskRead != DiskRead.NONE && shape.diskRead != DiskRead.SCAN) {
            int bytes = shape.coldAccounts ? COLD_ACCOUNT_BYTES : options.userBytes;
            loader.fill(
                    accounts,
                    0,
                    options.users,
                    bytes,
                    null,
                    (row, account) -> row.add(Names.name(account))
                            .add(ItemRows.planOf(account))
                            .add(rows.profile(account, bytes)));
            loader.fill(
                    plans,
                    0,
                    ItemRows.plans(),
                    0,
                    null,
                    (row, plan) -> row.add(plan).add(Names.mix(plan)));
        }
    }

    /** Another account for each step from 0 on. They are as unevenly used as the first. */
    int accountAfter(int account, int step) {
        return (account + step * Math.max(1, options.users / shape.accountsRead)) % options.users;
    }

    void drop(Twinlog db) {
        all().forEach(table -> db.tables().drop(table.name()));
    }
}
