package io.twinlog.workload;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Turns programs that differ only in their rows' values into calls of one prepared program, which a node runs differently. */
final class PreparedShapes {
    private static final int MOST = 1_000;

    record Call(Prepared program, Arguments arguments) {}

    private final Map<Program, Prepared> shapes = new HashMap<>();

    Call callOf(Program program) {
        List<Value> arguments = new ArrayList<>();
        List<Step> steps = new ArrayList<>();
        for (Step step : program.steps()) {
            steps.add(step instanceof Step.Row row ? withArguments(row, arguments) : step);
        }
        Program shape = new Program(steps);
        Prepared prepared = shapes.size() < MOST ? shapes.computeIfAbsent(shape, Prepared::of) : shapes.get(shape);
        return new Call(prepared != null ? prepared : Prepared.once(shape), Arguments.of(arguments));
    }

    private static Step withArguments(Step.Row row, List<Value> arguments) {
        Map<String, Expression> values = new TreeMap<>(row.values());
        values.replaceAll((_, value) -> withArguments(value, arguments));
        return new Step.Row(row.operation(), row.table(), values, row.expect(), row.lease(), row.quiet());
    }

    private static Expression withArguments(Expression expression, List<Value> arguments) {
        return switch (expression) {
            case Expression.Literal(Value value) -> {
                arguments.add(value);
                yield new Expression.Argument(arguments.size() - 1);
            }
            case Expression.Concat(Expression left, Expression right) ->
                new Expression.Concat(withArguments(left, arguments), withArguments(right, arguments));
            default -> expression;
        };
    }
}
