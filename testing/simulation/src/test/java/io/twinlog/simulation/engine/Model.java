package io.twinlog.simulation.engine;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** What programs should do, on plain maps. Every table has the shape that {@link RandomPrograms} defines. */
final class Model {
    /** A step's result: the rows that it found, or for a delete by prefix only their number. */
    record Answer(int step, List<Map<String, Value>> rows, long count, boolean more) {}

    private final Map<String, Map<List<Value>, Map<String, Value>>> tables = new HashMap<>();
    private final Map<Integer, List<Map<String, Value>>> found = new HashMap<>();
    private final List<Answer> answers = new ArrayList<>();
    private List<Value> arguments = List.of();
    private Map<String, Value> tested = Map.of();
    private int nextStep;

    Model copy() {
        Model copy = new Model();
        tables.forEach((name, rows) -> copy.tables.put(name, new HashMap<>(rows)));
        return copy;
    }

    /** Throws a {@link Failure} and is then half changed, so run it on a copy. */
    List<Answer> run(Program program, List<Value> given) {
        arguments = given;
        nextStep = 0;
        found.clear();
        answers.clear();
        run(program.steps());
        return List.copyOf(answers);
    }

    /** In the order of these columns. */
    List<Map<String, Value>> rows(String table, List<String> order) {
        return table(table).values().stream().sorted(byColumns(order)).toList();
    }

    static Comparator<Map<String, Value>> byColumns(List<String> order) {
        return (a, b) -> order.stream()
                .mapToInt(column -> compare(column(a, column), column(b, column)))
                .filter(sign -> sign != 0)
                .findFirst()
                .orElse(0);
    }

    private Map<List<Value>, Map<String, Value>> table(String name) {
        return tables.computeIfAbsent(name, _ -> new HashMap<>());
    }

    private void run(List<Step> steps) {
        for (Step step : steps) {
            int number = nextStep++;
            switch (step) {
                case Step.Row row -> row(number, row);
                case Step.Scan scan -> scan(number, scan, false);
                case Step.Count count -> scan(number, count.scan(), true);
                case Step.DeletePrefix delete -> deletePrefix(number, delete);
                case Step.LockTable _ -> {}
                case Step.Check _, Step.Note _ -> throw new IllegalArgumentException("no random program has " + step);
                case Step.Abort _ -> throw ErrorCode.ABORTED.failure("");
                case Step.If branch -> {
                    boolean holds = holds(branch.condition());
                    runOrSkip(branch.then(), holds);
                    runOrSkip(branch.otherwise(), !holds);
                }
            }
        }
    }

    private void runOrSkip(List<Step> steps, boolean taken) {
        if (taken) {
            run(steps);
        } else {
            nextStep += new Program(steps).allSteps().size();
        }
    }

    private void row(int number, Step.Row step) {
        Map<List<Value>, Map<String, Value>> rows = table(step.table());
        List<Value> key = RandomPrograms.KEY.stream()
                .map(column -> evaluate(Objects.requireNonNull(step.values().get(column))))
                .toList();
        if (key.contains(Value.NULL)) {
            throw ErrorCode.WRONG_TYPE.failure("");
        }
        List<Map<String, Value>> old = Stream.ofNullable(rows.get(key)).toList();
        found.put(number, old);
        if (step.operation() == Step.RowOperation.INSERT && !old.isEmpty()) {
            throw ErrorCode.ROW_EXISTS.failure("");
        }
        if (step.expect() != null
                && (old.isEmpty() || relate(old.getFirst(), step.expect(), RandomPrograms.COLUMNS) != 0)) {
            throw ErrorCode.CONDITION_FAILED.failure("");
        }
        switch (step.operation()) {
            case GET, GET_FOR_UPDATE -> {}
            case DELETE -> rows.remove(key);
            case PUT, INSERT -> write(rows, key, Map.of(), step);
            case UPDATE -> old.forEach(row -> write(rows, key, row, step));
            case UPSERT -> write(rows, key, old.isEmpty() ? Map.of() : old.getFirst(), step);
        }
        answer(step.quiet(), new Answer(number, old, 0, false));
    }

    private void write(
            Map<List<Value>, Map<String, Value>> rows, List<Value> key, Map<String, Value> base, Step.Row step) {
        Map<String, Value> row = new HashMap<>();
        RandomPrograms.COLUMNS.forEach(column -> row.put(column, column(base, column)));
        step.values().forEach((column, expression) -> row.put(column, evaluate(expression)));
        rows.put(key, row);
        Value unique = column(row, RandomPrograms.UNIQUE);
        if (!unique.equals(Value.NULL)
                && rows.values().stream()
                                .filter(other ->
                                        column(other, RandomPrograms.UNIQUE).equals(unique))
                                .count()
                        > 1) {
            throw ErrorCode.UNIQUE_VIOLATION.failure("");
        }
    }

    private void scan(int number, Step.Scan step, boolean counts) {
        Step.Selection selection = step.selection();
        int direction = selection.descending() ? -1 : 1;
        List<String> order = RandomPrograms.order(step.index());
        Map<String, Expression> from = new HashMap<>(step.prefix());
        from.putAll(step.from());
        Map<String, Expression> to = new HashMap<>(step.prefix());
        to.putAll(step.to());
        List<Map<String, Value>> rows = rows(step.table(), order).stream()
                .filter(row -> relate(row, step.prefix(), order) == 0 && relate(row, from, order) >= 0)
                .filter(row -> step.to().isEmpty() || relate(row, to, order) < 0)
                .filter(row -> step.after().isEmpty() || direction * relate(row, step.after(), order) > 0)
                .filter(row -> passes(row, selection))
                .toList();
        if (counts) {
            found.put(number, rows);
            answer(step.quiet(), new Answer(number, List.of(), rows.size(), false));
            return;
        }
        List<Map<String, Value>> page =
                (selection.descending() ? rows.reversed() : rows).subList(0, Math.min(rows.size(), step.limit()));
        found.put(number, page);
        answer(step.quiet(), new Answer(number, page, 0, page.size() < rows.size()));
    }

    private boolean passes(Map<String, Value> row, Step.Selection selection) {
        tested = row;
        return selection.startsWith().entrySet().stream()
                        .allMatch(start -> startsWith(column(row, start.getKey()), evaluate(start.getValue())))
                && (selection.where() == null || holds(selection.where()));
    }

    private static boolean startsWith(Value whole, Value start) {
        return whole instanceof Value.Text
                && start instanceof Value.Text
                && text(whole).startsWith(text(start));
    }

    private void deletePrefix(int number, Step.DeletePrefix step) {
        List<Map<String, Value>> rows = rows(step.table(), RandomPrograms.KEY).stream()
                .filter(row -> relate(row, step.prefix(), RandomPrograms.KEY) == 0)
                .toList();
        table(step.table()).values().removeAll(rows);
        found.put(number, rows);
        answer(step.quiet(), new Answer(number, List.of(), rows.size(), false));
    }

    private void answer(boolean quiet, Answer answer) {
        if (!quiet) {
            answers.add(answer);
        }
    }

    /** How the row compares with a bound, on the bound's columns alone. */
    private int relate(Map<String, Value> row, Map<String, Expression> bound, List<String> order) {
        Map<String, Value> values = new HashMap<>();
        bound.forEach((column, expression) -> values.put(column, evaluate(expression)));
        return byColumns(order.stream().filter(bound::containsKey).toList()).compare(row, values);
    }

    private boolean holds(Condition condition) {
        return switch (condition) {
            case Condition.Found step ->
                !found.getOrDefault(step.step(), List.of()).isEmpty();
            case Condition.Not not -> !holds(not.condition());
            case Condition.All all -> all.conditions().stream().allMatch(this::holds);
            case Condition.Any any -> any.conditions().stream().anyMatch(this::holds);
            case Condition.Compare compare -> {
                int sign = compare(evaluate(compare.left()), evaluate(compare.right()));
                yield switch (compare.relation()) {
                    case EQ -> sign == 0;
                    case NE -> sign != 0;
                    case LT -> sign < 0;
                    case LE -> sign <= 0;
                    case GT -> sign > 0;
                    case GE -> sign >= 0;
                    case STARTS_WITH -> startsWith(evaluate(compare.left()), evaluate(compare.right()));
                    case MATCHES_FILTER, MATCHES_TOPIC ->
                        throw new IllegalArgumentException("no random program has topics");
                };
            }
        };
    }

    private Value evaluate(Expression expression) {
        return switch (expression) {
            case Expression.Literal literal -> literal.value();
            case Expression.Argument argument -> arguments.get(argument.index());
            case Expression.ColumnOf of ->
                found.getOrDefault(of.step(), List.of()).stream()
                        .map(row -> column(row, of.column()))
                        .findFirst()
                        .orElse(Value.NULL);
            case Expression.RowColumn own -> column(tested, own.column());
            case Expression.CountOf count ->
                Value.of(found.getOrDefault(count.rows().step(), List.of()).size());
            case Expression.Sum sum -> Value.of(number(evaluate(sum.left())) + number(evaluate(sum.right())));
            case Expression.Context _ -> throw new IllegalArgumentException("no random program uses its context");
            case Expression.Concat concat -> {
                Value left = evaluate(concat.left());
                Value right = evaluate(concat.right());
                yield Value.of(text(left) + text(right));
            }
        };
    }

    private static int compare(Value a, Value b) {
        if (a.equals(Value.NULL) || b.equals(Value.NULL)) {
            return Boolean.compare(b.equals(Value.NULL), a.equals(Value.NULL));
        }
        return a instanceof Value.Text ? text(a).compareTo(text(b)) : Long.compare(number(a), number(b));
    }

    private static Value column(Map<String, Value> row, String name) {
        return row.getOrDefault(name, Value.NULL);
    }

    private static long number(Value value) {
        return value instanceof Value.Int64 number ? number.value() : 0;
    }

    private static String text(Value value) {
        return value instanceof Value.Text text ? text.value() : "";
    }
}
