package io.twinlog.server.json;

import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the expressions and conditions of one transaction. Every literal becomes an argument, so transactions that
 * differ only in their values are one program, which the lock manager compiles once.
 */
final class ExpressionReader {
    private static final List<String> OPERATORS = List.of("ref", "sum", "concat", "column", "count");
    private static final List<String> TESTS = List.of(
            "found",
            "not",
            "all",
            "any",
            "eq",
            "ne",
            "lt",
            "le",
            "gt",
            "ge",
            "startsWith",
            "matchesFilter",
            "matchesTopic");

    private record NamedStep(int number, Table table) {}

    private final Map<String, NamedStep> steps = new HashMap<>();
    private final List<Value> arguments = new ArrayList<>();
    private final List<Literal> literals = new ArrayList<>();

    /** Null unless a filter of its rows is being read. */
    private @Nullable Table filtered;

    List<Value> arguments() {
        return arguments;
    }

    List<Literal> literals() {
        return literals;
    }

    void declare(Input name, int stepNumber, Table table) {
        if (name.text().isEmpty() || name.text().contains(".")) {
            throw name.expected("a name without a dot");
        }
        if (steps.put(name.text(), new NamedStep(stepNumber, table)) != null) {
            throw name.bad("two steps are named " + Failure.quote(name.text()));
        }
    }

    Expression argument(Input place, Literal.Kind kind) {
        arguments.add(kind.read(place));
        literals.add(new Literal(place, kind));
        Failure.checkLimit(arguments.size(), Limits.ARGUMENTS, "values in a transaction");
        return new Expression.Argument(arguments.size() - 1);
    }

    Expression expression(Input input, @Nullable ColumnType type) {
        if (!isExpression(input)) {
            return argument(input, new Literal.Kind(type, false));
        }
        String operator = input.onlyField(OPERATORS);
        Input operand = input.field(operator);
        if (operator.equals("ref")) {
            return reference(operand).column();
        } else if (operator.equals("count")) {
            return new Expression.CountOf(
                    new Condition.Found(step(operand, operand.text()).number()));
        } else if (operator.equals("column")) {
            var _ = typeInFilter(operand);
            return new Expression.RowColumn(operand.text());
        }
        List<Input> pair = pair(operand);
        Expression left = expression(pair.get(0), type);
        Expression right = expression(pair.get(1), type);
        return operator.equals("sum") ? new Expression.Sum(left, right) : new Expression.Concat(left, right);
    }

    Condition filter(Input where, Table table) {
        filtered = table;
        Condition condition = condition(where);
        filtered = null;
        return condition;
    }

    private ColumnType typeInFilter(Input column) {
        if (filtered == null) {
            throw column.bad("only a scan's or a count's where has a row of its own; use ref");
        }
        return columnType(column, filtered, column.text());
    }

    Condition condition(Input given) {
        Input input = given.withoutNulls(TESTS);
        String test = input.onlyField(TESTS);
        Input operand = input.field(test);
        return switch (test) {
            case "found" -> new Condition.Found(step(operand, operand.text()).number());
            case "not" -> new Condition.Not(condition(operand));
            case "all" -> new Condition.All(operand.list(this::condition));
            case "any" -> new Condition.Any(operand.list(this::condition));
            default -> {
                List<Input> pair = pair(operand);
                ColumnType type = typeOf(pair);
                yield new Condition.Compare(
                        expression(pair.get(0), type),
                        Condition.Relation.valueOf(
                                test.replaceAll("[A-Z]", "_$0").toUpperCase(Locale.ROOT)),
                        expression(pair.get(1), type));
            }
        };
    }

    /** Any other object is a value of the wrong type, and is reported as one. */
    private static boolean isExpression(Input input) {
        return input.node().isObject() && OPERATORS.stream().anyMatch(input.node()::has);
    }

    /** The type of the first column that these expressions mention, which their literals then take. */
    private @Nullable ColumnType typeOf(List<Input> expressions) {
        for (Input input : expressions) {
            if (isExpression(input)) {
                String operator = input.onlyField(OPERATORS);
                Input operand = input.field(operator);
                ColumnType type = switch (operator) {
                    case "ref" -> reference(operand).type();
                    case "column" -> typeInFilter(operand);
                    case "count" -> ColumnType.INT64;
                    default -> typeOf(pair(operand));
                };
                if (type != null) {
                    return type;
                }
            }
        }
        return null;
    }

    private record Reference(Expression.ColumnOf column, ColumnType type) {}

    private Reference reference(Input input) {
        String text = input.text();
        int dot = text.indexOf('.');
        if (dot < 0) {
            throw input.expected("STEP.COLUMN");
        }
        NamedStep step = step(input, text.substring(0, dot));
        String column = text.substring(dot + 1);
        return new Reference(new Expression.ColumnOf(step.number(), column), columnType(input, step.table(), column));
    }

    static ColumnType columnType(Input place, Table table, String column) {
        return place.check(_ -> table.columnAt(table.slotOf(column)).type());
    }

    private NamedStep step(Input place, String name) {
        NamedStep step = steps.get(name);
        if (step == null) {
            throw place.bad("no earlier step is named " + Failure.quote(name));
        }
        return step;
    }

    private static List<Input> pair(Input input) {
        List<Input> pair = input.list(Function.identity());
        if (pair.size() != 2) {
            throw input.bad("expected two values, found " + pair.size());
        }
        return pair;
    }
}
