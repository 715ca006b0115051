package io.twinlog.measure.shapes;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.value;

import io.twinlog.bench.load.Names;
import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.RangeStep;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.measure.shapes.Shape.DiskRead;
import io.twinlog.measure.shapes.Shape.Operation;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** A shape's transactions as prepared programs, and the reading of their results. */
final class ItemPrograms {
    private static final Expression ID = arg(0);

    private final Shape shape;
    private final ShapeTables tables;
    private final ItemRows rows;
    private final List<Program> plain;
    private final List<Program> counting;
    private final List<Program> scanning;

    ItemPrograms(Shape shape, ShapeTables tables, ItemRows rows) {
        this.shape = shape;
        this.tables = tables;
        this.rows = rows;
        plain = programs(false, false);
        counting = programs(true, false);
        scanning = programs(false, shape.someScan);
    }

    private List<Program> programs(boolean counts, boolean scans) {
        return Arrays.stream(Operation.values())
                .map(operation -> new Program(operation, counts, scans))
                .toList();
    }

    /** @param lease that of the call's client, if the shape is leased */
    void send(Twinlog db, Value lease, ItemCall call) {
        List<Program> uncounted = call.account % 10 == 0 ? scanning : plain;
        Program program = (call.counter == ItemCall.NO_COUNTER ? uncounted : counting).get(call.operation.ordinal());
        Arguments arguments = ItemCall.reusedArguments().add(rows.key(call.key));
        if (shape.leased) {
            arguments.add(lease);
        }
        for (BiConsumer<ItemCall, Arguments> writer : program.writers) {
            writer.accept(call, arguments);
        }
        call.reader = program;
        db.run(program.prepared, arguments, call);
    }

    private static boolean wrote(ItemCall call) {
        return call.counter != ItemCall.NO_COUNTER
                || switch (call.operation) {
                    case PUT, ADD_CHILD -> true;
                    case DELETE -> call.found != ItemRows.ABSENT || call.foundChildren > 0;
                    case GET, FIND, SCAN_CHILDREN -> false;
                };
    }

    private static void require(boolean right, String complaint) {
        if (!right) {
            throw new IllegalStateException(complaint);
        }
    }

    /**
     * Each part of a program adds its steps, a writer of their arguments and a reader of their results. A reader throws
     * if what it reads is wrong whatever came before.
     */
    private final class Program implements BiConsumer<ItemCall, Result> {
        final List<BiConsumer<ItemCall, Arguments>> writers = new ArrayList<>();
        final List<BiConsumer<ItemCall, Result>> readers = new ArrayList<>();
        final Prepared prepared;

        private final Steps steps = new Steps();
        private final Columns key = with("id", ID);
        private int arguments = shape.leased ? 2 : 1;

        Program(Operation operation, boolean counts, boolean scans) {
            if (shape.diskRead != DiskRead.NONE) {
                readDisk(shape.diskRead);
            }
            if (scans) {
                readDisk(DiskRead.SCAN);
            }
            switch (operation) {
                case PUT -> put();
                case DELETE -> delete();
                case GET -> readItem(steps.get(tables.items.name(), key));
                case FIND -> find();
                case ADD_CHILD -> addChild();
                case SCAN_CHILDREN -> scanChildren();
            }
            if (counts) {
                count();
            }
            prepared = steps.prepare();
        }

        @Override
        public void accept(ItemCall call, Result result) {
            for (BiConsumer<ItemCall, Result> reader : readers) {
                reader.accept(call, result);
            }
            call.ranAt(result.epoch(), result.version().position(), wrote(call));
        }

        private Expression argument(BiConsumer<ItemCall, Arguments> writer) {
            writers.add(writer);
            return arg(arguments++);
        }

        private RowStep underLease(RowStep put) {
            return shape.leased ? put.lease(arg(1)) : put;
        }

        private void readDisk(DiskRead read) {
            if (read == DiskRead.ABSENT) {
                RowStep absent = steps.get(tables.accounts.name(), with("name", ID));
                readers.add((_, result) -> require(result.row(absent).isEmpty(), "it found an account that is absent"));
                return;
            }
            if (read == DiskRead.PRESENT) {
                IntStream.range(0, shape.accountsRead).forEach(this::expectAccount);
                return;
            }
            Columns name = with("name", argument((call, out) -> out.add(Names.name(call.account))));
            if (read == DiskRead.SCAN) {
                RangeStep scan = steps.scan(Scan.of(tables.grants.name()).prefix(name));
                readers.add((call, result) -> require(
                        numbers(result.page(scan).rows(), "name", Names.name(call.account))
                                == (1 << ShapeTables.GRANTS) - 1,
                        "it did not find the account's grants"));
                return;
            }
            RowStep account = steps.get(tables.accounts.name(), name).quiet();
            RowStep plan = steps.get(tables.plans.name(), with("plan", account.column("plan")));
            readers.add((call, result) -> require(
                    result.row(plan).orElseThrow().getLong("quota") == Names.mix(ItemRows.planOf(call.account)),
                    "it found another account's plan"));
        }

        private void expectAccount(int step) {
            Expression name = argument((call, out) -> out.add(Names.name(tables.accountAfter(call.account, step))));
            Expression plan =
                    argument((call, out) -> out.add(ItemRows.planOf(tables.accountAfter(call.account, step))));
            steps.get(tables.accounts.name(), with("name", name)).quiet().expect(with("plan", plan));
        }

        private void put() {
            Expression tag = argument((call, out) -> rows.addColumns(out, call.key, call.revision));
            Columns row = key.and("tag", tag).and("group", arg(arguments++)).and("filler", arg(arguments++));
            RowStep put = underLease(steps.put(tables.items.name(), row));
            readItem(put);
            if (shape.linked) {
                deleteLink(put);
                underLease(steps.put(tables.links.name(), key.and("tag", tag))).quiet();
            }
        }

        private void delete() {
            RowStep delete = steps.delete(tables.items.name(), key);
            readItem(delete);
            if (shape.linked) {
                deleteLink(delete);
            }
            if (shape.hasChildren()) {
                RangeStep children = steps.deletePrefix(tables.children.name(), key);
                readers.add((call, result) -> call.foundChildren = result.count(children));
            }
        }

        private void readItem(RowStep step) {
            readers.add((call, result) -> call.found = revision(result.row(step), call));
        }

        private long revision(Optional<Row> row, ItemCall call) {
            return row.isEmpty() ? ItemRows.ABSENT : rows.revisionOf(row.get(), call.key);
        }

        private void deleteLink(RowStep item) {
            steps.when(item.found(), () -> {
                RowStep delete = steps.delete(tables.links.name(), with("tag", item.column("tag")));
                readers.add((call, result) -> {
                    Optional<Row> link = result.row(delete);
                    long linked = link.isEmpty() ? ItemRows.ABSENT : rows.revisionOfLink(link.get(), call.key);
                    require(linked == call.found, "the linked row is not the item's");
                });
            });
        }

        private void find() {
            Columns tag = with("tag", argument((call, out) -> out.add(rows.tag(call.key, call.revision))));
            RangeStep scan = steps.scan(
                    Scan.of(tables.items.name()).index(ShapeTables.BY_TAG).prefix(tag));
            readers.add((call, result) -> {
                List<Row> found = result.page(scan).rows();
                require(found.size() <= 1, "a unique index gave several rows");
                call.found = revision(found.stream().findFirst(), call);
            });
        }

        private void addChild() {
            Columns child = key.and("number", argument((call, out) -> out.add(call.child)));
            RowStep put = underLease(steps.put(tables.children.name(), child));
            readers.add((call, result) -> call.foundChildren =
                    numbers(result.row(put).map(List::of).orElse(List.of()), "id", rows.key(call.key)));
        }

        private void scanChildren() {
            RangeStep scan = steps.scan(Scan.of(tables.children.name()).prefix(key));
            readers.add((call, result) ->
                    call.foundChildren = numbers(result.page(scan).rows(), "id", rows.key(call.key)));
        }

        private void count() {
            Columns counter = with("number", argument((call, out) -> out.add(call.counter)));
            RowStep add = steps.add(tables.counters.name(), counter, "count", value(1));
            readers.add((call, result) -> call.foundCount = countIn(result.row(add)));
        }
    }

    static long countIn(Optional<Row> counter) {
        return counter.isEmpty() ? 0 : counter.get().getLong("count");
    }

    /** A bit for the number of each row. They must all have this parent, and come in order. */
    private static long numbers(List<Row> found, String parentColumn, String parent) {
        long bits = 0;
        for (Row row : found) {
            long number = row.getLong("number");
            require(
                    number >= 0 && number < ItemRows.MOST_CHILDREN && bits >> number == 0,
                    "rows came twice or out of order");
            require(row.getString(parentColumn).equals(parent), "a row came from outside the prefix");
            bits |= 1L << number;
        }
        return bits;
    }
}
