package io.twinlog.simulation.schema;

import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.schema.Model.expect;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Page;
import io.twinlog.client.Prepared;
import io.twinlog.client.RangeStep;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Terms;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Condition.Relation;
import io.twinlog.protocol.program.Expression;
import io.twinlog.simulation.schema.Model.Item;
import io.twinlog.simulation.schema.Move.Success;
import io.twinlog.simulation.world.Dice;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Sends the calls on one table, and says for each what its answer means for the {@link Model}. */
final class Moves {
    private static final String INDEX = "by_tag";
    private static final String EXTRA = "extra";
    private static final int GROUP_SIZE = 3;
    private static final int GROUPS = 2;
    private static final int TAGS = 10;
    /** More than one page of an index build. */
    private static final int BULK_ROWS = 300;

    private final Twinlog db;
    private final Dice dice;
    private final String table;
    private long lastValue;

    Moves(Twinlog db, Dice dice, String table) {
        this.db = db;
        this.dice = dice;
        this.table = table;
    }

    Move changeSchema(Model model) {
        if (!model.exists()) {
            boolean onDisk = dice.nextBoolean();
            TableBuilder builder = onDisk ? TableBuilder.diskTable(table) : TableBuilder.memoryTable(table);
            builder.key("group", INT64).key("key", INT64).column("tag", INT64).column("value", INT64);
            if (!onDisk && dice.nextBoolean()) {
                builder.unordered();
            }
            return change("create table", db.tables().createAsync(builder.build()), state -> state.create(onDisk));
        } else if (dice.chance(0.2)) {
            return change("drop table", db.tables().dropAsync(table), Model::drop);
        } else if (model.indexed()) {
            return change("drop index", db.tables().dropIndexAsync(table, INDEX), Model::dropIndex);
        }
        IndexDefinition index = new IndexDefinition(INDEX, List.of("tag"), dice.chance(0.7));
        return change(
                "create index " + index,
                db.tables().startIndexAsync(table, index),
                state -> state.createIndex(index.unique()));
    }

    /** It comes under another name and is renamed, in one change. */
    Move addOrDropExtra(Model model) {
        Long initial = model.hasExtra() ? null : ++lastValue;
        TableChange change = initial == null
                ? TableChange.NONE.drop(EXTRA)
                : TableChange.NONE.add("new", INT64, Value.of(initial)).rename("new", EXTRA);
        return change("change " + change, db.tables().changeAsync(table, change), state -> state.setExtra(initial));
    }

    /** The row may be older than the column, or hold a value of one that was dropped. */
    Move raiseExtra() {
        long key = anyItem().key();
        Steps steps = new Steps();
        RowStep before = steps.get(table, key(key));
        steps.update(table, key(key).and(EXTRA, Terms.sum(before.column(EXTRA), Terms.value(1))))
                .quiet();
        // It is read from the stored bytes, since the column may be dropped before the answer is judged.
        return run("raise " + key, List.of(), steps, result -> {
            Optional<Value> found =
                    result.row(before).map(row -> row.stored().columns().getLast());
            return new Success(result.version(), found.isPresent(), model -> {
                Value expected = model.get(key) == null ? null : Value.of(model.extraOf(key));
                expect(found.orElse(null), expected, "the column that was added");
                if (expected != null) {
                    model.raiseExtra(key);
                }
            });
        });
    }

    private static Move change(String name, CompletableFuture<Version> answer, Consumer<Model> effect) {
        return new Move(name, List.of(), answer.thenApply(version -> new Success(version, true, effect)));
    }

    Move put() {
        Item item = anyItem();
        Steps steps = new Steps();
        RowStep put = steps.put(table, columns(item));
        return run(
                "put " + item,
                List.of(item),
                steps,
                result -> new Success(result.version(), true, model -> {
                    expect(item(result.row(put)), model.get(item.key()), "the row that a put replaced");
                    model.put(item);
                }));
    }

    Move putMany() {
        List<Item> items = LongStream.range(100, 100 + BULK_ROWS)
                .mapToObj(key -> new Item(-key, key, ++lastValue))
                .toList();
        Steps steps = new Steps();
        items.forEach(item -> steps.put(table, columns(item)).quiet());
        return run(
                "put many",
                List.of(),
                steps,
                result -> new Success(result.version(), true, model -> items.forEach(model::put)));
    }

    Move delete() {
        long key = anyItem().key();
        Steps steps = new Steps();
        RowStep delete = steps.delete(table, key(key));
        return run(
                "delete " + key,
                List.of(),
                steps,
                result -> new Success(result.version(), result.row(delete).isPresent(), model -> {
                    expect(item(result.row(delete)), model.get(key), "the row that a delete removed");
                    model.delete(key);
                }));
    }

    Move deleteGroup() {
        long group = dice.nextInt(GROUPS);
        Steps steps = new Steps();
        RangeStep delete = steps.deletePrefix(table, Columns.with("group", group));
        return run(
                "delete group " + group,
                List.of(),
                steps,
                result -> new Success(result.version(), result.count(delete) > 0, model -> {
                    List<Item> rows = model.range(group * GROUP_SIZE, (group + 1) * GROUP_SIZE);
                    expect(result.count(delete), (long) rows.size(), "how many rows a delete by prefix removed");
                    rows.forEach(row -> model.delete(row.key()));
                }));
    }

    /** Reads the whole table, and perhaps the whole index, on the lock manager or on any node. */
    Move audit(boolean withIndex) {
        Steps steps = new Steps();
        RangeStep rows = steps.scan(Scan.of(table));
        RangeStep entries = withIndex ? steps.scan(Scan.of(table).index(INDEX)) : null;
        CompletableFuture<Result> answer = dice.nextBoolean()
                ? db.runAsync(steps)
                : db.reads().runAsync(Prepared.once(steps.toProgram()), Arguments.none());
        return new Move(
                withIndex ? "audit index" : "audit",
                List.of(),
                answer.thenApply(result -> new Success(result.version(), false, model -> {
                    List<Item> listed = items(result.page(rows)).stream()
                            .sorted(Comparator.comparingLong(Item::key))
                            .toList();
                    expect(listed, model.range(Long.MIN_VALUE, Long.MAX_VALUE), "the rows of the table");
                    if (entries != null) {
                        model.sawIndex(Index.State.READY);
                        expect(items(result.page(entries)), model.byTag(), "the rows of the index");
                    }
                })));
    }

    /** Reads a group or the index backwards, through a filter, and branches on how many rows that gave. */
    Move select(boolean byIndex) {
        long group = dice.nextInt(GROUPS);
        long tag = dice.nextInt(TAGS);
        Scan scan = byIndex ? Scan.of(table).index(INDEX) : Scan.of(table).prefix(Columns.with("group", group));
        Steps steps = new Steps();
        RangeStep page = steps.scan(
                scan.descending().where(Relation.NE, Columns.with("tag", tag)).limit(2));
        RangeStep[] ifFull = new RangeStep[1];
        steps.when(
                new Condition.Compare(page.count(), Relation.EQ, new Expression.Literal(Value.of(2))),
                () -> ifFull[0] = steps.scan(scan.limit(1)));
        CompletableFuture<Result> answer =
                dice.nextBoolean() ? db.runAsync(steps) : db.reads().runAsync(steps.prepare(), Arguments.none());
        return new Move(
                "select from " + (byIndex ? "the index" : "group " + group),
                List.of(),
                answer.thenApply(result -> new Success(result.version(), false, model -> {
                    List<Item> all =
                            byIndex ? model.byTag() : model.range(group * GROUP_SIZE, (group + 1) * GROUP_SIZE);
                    List<Item> expected = all.reversed().stream()
                            .filter(row -> row.tag() != tag)
                            .limit(2)
                            .toList();
                    expect(items(result.page(page)), expected, "a descending page with a filter");
                    expect(result.count(ifFull[0]), expected.size() == 2 ? 1L : 0L, "a branch on a count");
                })));
    }

    Move count(boolean byIndex) {
        if (dice.nextBoolean()) {
            return select(byIndex);
        }
        long group = dice.nextInt(GROUPS);
        long tag = dice.nextInt(TAGS);
        Steps steps = new Steps();
        RangeStep count = steps.count(
                byIndex
                        ? Scan.of(table).index(INDEX).from(Columns.with("tag", tag))
                        : Scan.of(table).prefix(Columns.with("group", group)));
        CompletableFuture<Result> answer = dice.nextBoolean()
                ? db.runAsync(steps)
                : db.reads().runAsync(Prepared.once(steps.toProgram()), Arguments.none());
        return new Move(
                byIndex ? "count from tag " + tag : "count group " + group,
                List.of(),
                answer.thenApply(result -> new Success(result.version(), false, model -> {
                    long expected = byIndex
                            ? model.byTag().stream()
                                    .filter(row -> row.tag() >= tag)
                                    .count()
                            : model.range(group * GROUP_SIZE, (group + 1) * GROUP_SIZE)
                                    .size();
                    expect(result.count(count), expected, "a count");
                })));
    }

    /** The schema comes with no version, so nothing else may be on its way. */
    CompletableFuture<Consumer<Model>> describe() {
        return db.tables().schemaAsync().thenApply(schema -> model -> {
            Optional<Table> found = schema.find(table);
            expect(found.isPresent(), model.exists(), "whether the schema has the table");
            // A reset that came before this answer shows in no version yet.
            model.enter(db.epoch());
            model.sawIndex(
                    found.flatMap(one -> one.index(INDEX)).map(Index::state).orElse(null));
        });
    }

    /**
     * Reads a row and a group, and then writes anywhere. Half take locks at once, and so deadlock in every way.
     *
     * @param pause what the function waits for while it holds its locks
     */
    Move interact(Supplier<CompletableFuture<Boolean>> pause) {
        long key = anyItem().key();
        long group = dice.nextInt(GROUPS);
        Item written = anyItem();
        var answer = db.transactAsync(tx -> firstRead(tx, key, written.value() % 2 == 0)
                .thenCompose(row -> tx.scanAsync(Scan.of(table).prefix(Columns.with("group", group)))
                        .thenCompose(page -> pause.get().thenApply(_ -> {
                            tx.put(table, columns(written));
                            return (Consumer<Model>) model -> {
                                expect(item(row), model.get(key), "the row that a transaction read");
                                expect(
                                        items(page),
                                        model.range(group * GROUP_SIZE, (group + 1) * GROUP_SIZE),
                                        "the range that a transaction read");
                                model.put(written);
                            };
                        }))));
        return new Move(
                "interact " + written,
                List.of(written),
                answer.thenApply(committed -> new Success(committed.version(), true, committed.value())));
    }

    private CompletableFuture<Optional<Row>> firstRead(Transaction tx, long key, boolean locks) {
        if (locks) {
            tx.takeLocks();
        }
        if (dice.chance(0.1)) {
            tx.lockTable(table, dice.nextBoolean());
        }
        return dice.nextBoolean() ? tx.getForUpdateAsync(table, key(key)) : tx.getAsync(table, key(key));
    }

    /** Writes a row, and never commits or rolls back. */
    void abandon() {
        Item never = anyItem();
        var _ = db.transactAsync(tx -> {
            tx.put(table, columns(never));
            return firstRead(tx, never.key(), true).thenCompose(_ -> new CompletableFuture<Boolean>());
        });
    }

    private Move run(String name, List<Item> puts, Steps steps, Function<Result, Success> meaning) {
        return new Move(name, puts, db.runAsync(steps).thenApply(meaning));
    }

    private Item anyItem() {
        return new Item(dice.nextInt(GROUPS * GROUP_SIZE), dice.nextInt(TAGS), ++lastValue);
    }

    private static Columns key(long key) {
        return Columns.with("group", Math.floorDiv(key, GROUP_SIZE)).and("key", key);
    }

    private static Columns columns(Item item) {
        return key(item.key()).and("tag", item.tag()).and("value", item.value());
    }

    private static @Nullable Item item(Optional<Row> row) {
        return row.map(Moves::item).orElse(null);
    }

    private static Item item(Row row) {
        return new Item(row.getLong("key"), row.getLong("tag"), row.getLong("value"));
    }

    private static List<Item> items(Page page) {
        return page.rows().stream().map(Moves::item).toList();
    }
}
