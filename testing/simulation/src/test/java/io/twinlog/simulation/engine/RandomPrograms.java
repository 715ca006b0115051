package io.twinlog.simulation.engine;

import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.TableBuilder;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Seeded programs that use every kind of step, on so few keys that they keep meeting each other's rows. */
final class RandomPrograms {
    static final String HASHED = "hashed";
    static final List<String> KEY = List.of("group", "member");
    static final String UNIQUE = "serial";
    static final List<String> COLUMNS = List.of("group", "member", "label", "amount", UNIQUE);
    /** The first has a column of the key among its own. */
    static final List<IndexDefinition> INDEXES = List.of(
            new IndexDefinition("by_label", List.of("label", "member"), false),
            new IndexDefinition("by_serial", List.of(UNIQUE), true));

    private static final List<String> TEXT_COLUMNS = List.of("group", "label");
    private static final List<String> TEXTS = List.of("", "\0", "a", "a\0", "a\0b", "ab", "é");

    record Call(Program program, List<Value> arguments) {}

    private final Random random;
    private final List<String> tables;
    private final List<Value> arguments = new ArrayList<>();
    private final List<Integer> rowSteps = new ArrayList<>();
    private final List<Integer> countingSteps = new ArrayList<>();
    private boolean inFilter;
    private int stepCount;

    RandomPrograms(long seed, List<String> tables) {
        this.random = new Random(seed);
        this.tables = tables;
    }

    static TableBuilder shape(TableBuilder table) {
        // Declared out of their stored order, which puts the key first.
        return table.column("label", STRING)
                .key("group", STRING)
                .column("amount", INT64)
                .key("member", INT64)
                .column(UNIQUE, INT64);
    }

    static List<String> order(@Nullable String index) {
        Stream<String> indexed =
                INDEXES.stream().filter(one -> one.name().equals(index)).flatMap(one -> one.columns().stream());
        return Stream.concat(indexed, KEY.stream()).distinct().toList();
    }

    boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    Call next() {
        arguments.clear();
        rowSteps.clear();
        countingSteps.clear();
        stepCount = 0;
        return new Call(new Program(steps(1 + random.nextInt(8), 0)), List.copyOf(arguments));
    }

    private List<Step> steps(int count, int depth) {
        return IntStream.range(0, count).mapToObj(_ -> step(depth)).toList();
    }

    private Step step(int depth) {
        int number = stepCount++;
        int kind = random.nextInt(100);
        if (kind < 12 && depth < 3 && number > 0) {
            return new Step.If(
                    condition(number, 0), steps(random.nextInt(4), depth + 1), steps(random.nextInt(3), depth + 1));
        } else if (kind < 14 && depth > 0) {
            return new Step.Abort(new Expression.Literal(Value.of("no")));
        } else if (kind < 15) {
            return new Step.LockTable(pick(tables), oneIn(2));
        } else if (kind < 18) {
            return new Step.DeletePrefix(pick(tables), bound(KEY, 0, oneIn(30) ? 0 : 1 + random.nextInt(2)), oneIn(5));
        }
        if (kind >= 45) {
            return row(number);
        }
        Step range = oneIn(4) ? new Step.Count(scan(number, true)) : scan(number, false);
        countingSteps.add(number);
        return range;
    }

    private Step row(int number) {
        Step.RowOperation operation = pick(List.of(Step.RowOperation.values()));
        Map<String, Expression> values = new LinkedHashMap<>();
        for (String column : KEY) {
            values.put(
                    column,
                    oneIn(15) && !rowSteps.isEmpty()
                            ? new Expression.ColumnOf(pick(rowSteps), column)
                            : constant(column));
        }
        Map<String, Expression> expect = oneIn(25) ? bound(List.of("label"), 0, random.nextInt(2)) : null;
        boolean updates = operation == Step.RowOperation.UPDATE || operation == Step.RowOperation.UPSERT;
        if (updates) {
            rowSteps.add(number);
        }
        if (updates || operation == Step.RowOperation.PUT || operation == Step.RowOperation.INSERT) {
            for (String column : COLUMNS.subList(KEY.size(), COLUMNS.size())) {
                if (oneIn(2)) {
                    values.put(column, column.equals(UNIQUE) ? constant(column) : expression(column));
                }
            }
        }
        if (!updates) {
            rowSteps.add(number);
        }
        return new Step.Row(operation, pick(tables), values, expect, null, oneIn(5));
    }

    private Step.Scan scan(int number, boolean counts) {
        String table = pick(tables);
        String index = oneIn(2) ? null : pick(INDEXES).name();
        List<String> order = order(index);
        int fixed = random.nextInt(order.size());
        if (table.equals(HASHED) && index == null && fixed == 0) {
            return new Step.Scan(
                    table,
                    null,
                    Map.of(),
                    Map.of(),
                    Map.of(),
                    Map.of(),
                    counts ? Step.Count.ALL : Limits.SCAN_ROWS,
                    false,
                    new Step.Selection(false, Map.of(), filter(number)),
                    null);
        }
        return new Step.Scan(
                table,
                index,
                bound(order, 0, fixed),
                oneIn(2) ? Map.of() : bound(order, fixed, random.nextInt(fixed, order.size() + 1)),
                oneIn(2) ? Map.of() : bound(order, fixed, random.nextInt(fixed, order.size() + 1)),
                oneIn(4) ? bound(order, 0, order.size()) : Map.of(),
                counts ? Step.Count.ALL : pick(List.of(1, 2, 5, 100)),
                oneIn(8),
                new Step.Selection(oneIn(3), startOf(order.get(fixed)), filter(number)),
                null);
    }

    private Map<String, Expression> startOf(String column) {
        return TEXT_COLUMNS.contains(column) && oneIn(3)
                ? Map.of(column, new Expression.Literal(Value.of(pick(TEXTS))))
                : Map.of();
    }

    private @Nullable Condition filter(int number) {
        inFilter = true;
        Condition where = oneIn(3) ? condition(number, 0) : null;
        inFilter = false;
        return where;
    }

    private Map<String, Expression> bound(List<String> order, int from, int to) {
        Map<String, Expression> bound = new LinkedHashMap<>();
        order.subList(from, to).forEach(column -> bound.put(column, constant(column)));
        return bound;
    }

    private Condition condition(int earlierSteps, int depth) {
        String column = pick(COLUMNS);
        return switch (random.nextInt(earlierSteps == 0 ? 1 : 0, depth < 2 ? 5 : 2)) {
            case 0 -> new Condition.Found(random.nextInt(earlierSteps));
            case 1 ->
                new Condition.Compare(
                        expression(column),
                        pick(Stream.of(Condition.Relation.values())
                                .filter(relation -> !relation.isOnTopics())
                                .filter(relation ->
                                        relation != Condition.Relation.STARTS_WITH || TEXT_COLUMNS.contains(column))
                                .toList()),
                        expression(column));
            case 2 -> new Condition.Not(condition(earlierSteps, depth + 1));
            case 3 -> new Condition.All(conditions(earlierSteps, depth + 1));
            default -> new Condition.Any(conditions(earlierSteps, depth + 1));
        };
    }

    private List<Condition> conditions(int earlierSteps, int depth) {
        return IntStream.range(0, random.nextInt(3))
                .mapToObj(_ -> condition(earlierSteps, depth))
                .toList();
    }

    private Expression expression(String column) {
        if (inFilter && oneIn(2)) {
            return new Expression.RowColumn(column);
        } else if (!countingSteps.isEmpty() && !TEXT_COLUMNS.contains(column) && oneIn(3)) {
            return new Expression.CountOf(new Condition.Found(pick(countingSteps)));
        } else if (rowSteps.isEmpty() || oneIn(2)) {
            return constant(column);
        }
        Expression earlier = new Expression.ColumnOf(pick(rowSteps), column);
        if (oneIn(2)) {
            return earlier;
        }
        return TEXT_COLUMNS.contains(column)
                ? new Expression.Concat(earlier, constant(column))
                : new Expression.Sum(earlier, constant(column));
    }

    private Expression constant(String column) {
        Value chosen;
        if (!KEY.contains(column) && oneIn(6)) {
            chosen = Value.NULL;
        } else if (TEXT_COLUMNS.contains(column)) {
            chosen = Value.of(pick(TEXTS));
        } else {
            chosen = Value.of(random.nextInt(-3, column.equals(UNIQUE) ? 60 : 4));
        }
        if (oneIn(2)) {
            return new Expression.Literal(chosen);
        }
        arguments.add(chosen);
        return new Expression.Argument(arguments.size() - 1);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
