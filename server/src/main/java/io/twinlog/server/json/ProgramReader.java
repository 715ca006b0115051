package io.twinlog.server.json;

import io.twinlog.client.Scan;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import io.twinlog.protocol.program.Step.RowOperation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the {@code steps} of a JSON transaction into a program and its arguments. */
public final class ProgramReader {
    public static final int DEFAULT_SCAN_LIMIT = 1000;

    /** Any other null is an error, so that a caller's unset variable cannot drop a condition or a bound. */
    private static final List<String> MAY_BE_NULL = List.of("lease", "ttlMs", "then", "else", "reason");

    /** @param continued for each scan that goes on from an earlier page, by the number of its step */
    public record Parsed(
            Program program, List<Value> arguments, List<Literal> literals, Map<Integer, Scan.Origin> continued) {}

    /** The values of {@code op}, each with the fields that it takes. */
    @SuppressWarnings("ImmutableEnumChecker") // List.of and toList give immutable lists.
    private enum Op {
        GET(onTable("key", "expect")),
        PUT(onTable("row", "expect", "lease", "ttlMs")),
        INSERT(onTable("row", "lease", "ttlMs")),
        UPDATE(onTable("key", "set", "expect", "lease", "ttlMs")),
        UPSERT(onTable("key", "set", "expect", "lease", "ttlMs")),
        ADD(onTable("key", "by", "expect", "lease", "ttlMs")),
        DELETE(onTable("key", "expect")),
        DELETE_PREFIX(onTable("prefix", "startsWith")),
        SCAN(onRange("columns")),
        COUNT(onRange()),
        IF(List.of("op", "condition", "then", "else")),
        ABORT(List.of("op", "reason"));

        static final List<Op> ALL = List.of(values());

        final List<String> fields;

        Op(List<String> fields) {
            this.fields = fields;
        }

        private static List<String> onRange(String... more) {
            List<String> shared =
                    onTable("index", "prefix", "from", "to", "after", "limit", "descending", "startsWith", "where");
            return Stream.concat(shared.stream(), Stream.of(more)).toList();
        }

        private static List<String> onTable(String... more) {
            return Stream.concat(Stream.of("op", "table", "name", "quiet"), Stream.of(more))
                    .toList();
        }
    }

    private final Schema schema;
    private final ExpressionReader expressions = new ExpressionReader();
    private final Map<Integer, Scan.Origin> continued = new LinkedHashMap<>();
    private int stepCount;

    private ProgramReader(Schema schema) {
        this.schema = schema;
    }

    /** Throws a {@link Failure} that names the place. See {@link #dependsOnSchema}. */
    public static Parsed read(Input steps, Schema schema) {
        ProgramReader reader = new ProgramReader(schema);
        return new Parsed(
                new Program(steps.list(reader::step)),
                reader.expressions.arguments(),
                reader.expressions.literals(),
                reader.continued);
    }

    /** Whether the same JSON could be free of this error under another schema. */
    public static boolean dependsOnSchema(ErrorCode code) {
        return code == ErrorCode.NO_SUCH_TABLE || code == ErrorCode.NO_SUCH_COLUMN || code == ErrorCode.WRONG_TYPE;
    }

    /** Whether a null in a field of this name may stand for the field's absence, and so be no value. */
    static boolean nullMayMeanAbsent(String field) {
        return MAY_BE_NULL.contains(field);
    }

    private Step step(Input given) {
        Input step = given.withoutNulls(MAY_BE_NULL);
        int number = stepCount++;
        Failure.checkLimit(stepCount, Limits.STEPS, "or more steps in a transaction");
        Op op = step.field("op").choice(Op.ALL);
        step.allowOnly(op.fields);
        return switch (op) {
            case GET -> row(RowOperation.GET, step, number);
            case PUT -> row(RowOperation.PUT, step, number);
            case INSERT -> row(RowOperation.INSERT, step, number);
            case UPDATE -> row(RowOperation.UPDATE, step, number, "set");
            case UPSERT -> row(RowOperation.UPSERT, step, number, "set");
            case ADD -> row(RowOperation.UPSERT, step, number, "by");
            case DELETE -> row(RowOperation.DELETE, step, number);
            case DELETE_PREFIX -> deletePrefix(step, table(step, number));
            case SCAN -> scan(step, number, DEFAULT_SCAN_LIMIT, Limits.SCAN_ROWS);
            case COUNT -> new Step.Count(scan(step, number, Step.Count.ALL, Limits.COUNT_ROWS));
            case IF ->
                new Step.If(
                        expressions.condition(step.field("condition")),
                        step.optional("then", steps -> steps.list(this::step), List.of()),
                        step.optional("else", steps -> steps.list(this::step), List.of()));
            case ABORT -> new Step.Abort(expressions.expression(step.field("reason"), ColumnType.STRING));
        };
    }

    private Step row(RowOperation operation, Input step, int number) {
        Table table = table(step, number);
        boolean wholeRow = operation == RowOperation.PUT || operation == RowOperation.INSERT;
        return row(operation, step, table, wholeRow ? columns(step.field("row"), table) : key(step, table));
    }

    /** A step that changes the columns of its field {@code set}, or adds to those of its field {@code by}. */
    private Step row(RowOperation operation, Input step, int number, String changesField) {
        Table table = table(step, number);
        Map<String, Expression> values = key(step, table);
        Input changes = step.field(changesField);
        columns(changes, table).forEach((column, value) -> {
            if (table.slotOf(column) < table.keyColumns()) {
                throw changes.field(column).fail(ErrorCode.NO_SUCH_COLUMN, "a column of the key cannot change");
            }
            boolean adds = changesField.equals("by");
            values.put(column, adds ? new Expression.Sum(new Expression.ColumnOf(number, column), value) : value);
        });
        return row(operation, step, table, values);
    }

    private Step row(RowOperation operation, Input step, Table table, Map<String, Expression> values) {
        Input expect = step.optional("expect");
        Input lease = step.optional("lease");
        Input ttlMs = step.optional("ttlMs");
        if (ttlMs != null) {
            values.put(Table.TTL, expressions.expression(ttlMs, ColumnType.INT64));
        }
        return new Step.Row(
                operation,
                table.name(),
                values,
                expect == null ? null : columns(expect, table),
                lease == null ? null : expressions.argument(lease, Literal.Kind.LEASE),
                quiet(step));
    }

    /** To delete every row, a caller must say so with an empty prefix. */
    private Step deletePrefix(Input step, Table table) {
        Map<String, Expression> startsWith = bound(step, "startsWith", table);
        Map<String, Expression> prefix =
                startsWith.isEmpty() ? columns(step.field("prefix"), table) : bound(step, "prefix", table);
        return new Step.DeletePrefix(table.name(), prefix, quiet(step), startsWith);
    }

    private static List<String> chosen(Input names, Table table) {
        List<String> chosen = names.list(name ->
                name.checkText(text -> table.columnAt(table.slotOf(text)).name()));
        if (chosen.isEmpty()) {
            throw names.expected("at least one column");
        }
        return chosen;
    }

    private Step.Scan scan(Input step, int number, long usualLimit, int mostRows) {
        Table table = table(step, number);
        Input indexField = step.optional("index");
        String index = indexField == null ? null : indexField.text();
        Input where = step.optional("where");
        long limit = step.optional("limit", given -> given.integer(1, Long.MAX_VALUE), usualLimit);
        return new Step.Scan(
                table.name(),
                index,
                bound(step, "prefix", table),
                bound(step, "from", table),
                bound(step, "to", table),
                step.optional("after", after -> position(after, table, index, number), Map.of()),
                (int) Math.min(limit, mostRows),
                quiet(step),
                new Step.Selection(
                        step.optional("descending", Input::bool, false),
                        bound(step, "startsWith", table),
                        where == null ? null : expressions.filter(where, table),
                        step.optional("columns", names -> chosen(names, table), List.of())),
                null);
    }

    private Map<String, Expression> position(Input after, Table table, @Nullable String index, int number) {
        Input mark = after.optional(PageMark.FIELD);
        if (mark != null) {
            Scan.Origin origin = PageMark.read(mark, table.name(), index);
            origin.checkTable(table.id(), schema);
            continued.put(number, origin);
        }
        return columns(after.without(PageMark.FIELD), table);
    }

    private Map<String, Expression> bound(Input step, String field, Table table) {
        return step.optional(field, given -> columns(given, table), Map.of());
    }

    /** Finds the step's table, and makes its name known from here on: an update may use the row that it finds. */
    private Table table(Input step, int number) {
        Table table = step.field("table").checkText(schema::table);
        Input name = step.optional("name");
        if (name != null) {
            expressions.declare(name, number, table);
        }
        return table;
    }

    private Map<String, Expression> key(Input step, Table table) {
        Input key = step.field("key");
        Map<String, Expression> values = columns(key, table);
        for (String column : values.keySet()) {
            if (table.slotOf(column) >= table.keyColumns()) {
                throw key.field(column)
                        .fail(
                                ErrorCode.NO_SUCH_COLUMN,
                                "not in the key of table " + table.name() + ", which is "
                                        + String.join(", ", table.definition().key()));
            }
        }
        return values;
    }

    private Map<String, Expression> columns(Input object, Table table) {
        Map<String, Expression> values = new LinkedHashMap<>();
        object.forEachField((column, value) ->
                values.put(column, expressions.expression(value, ExpressionReader.columnType(value, table, column))));
        return values;
    }

    private static boolean quiet(Input step) {
        return step.optional("quiet", Input::bool, false);
    }
}
