package io.twinlog.core.transactions;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A call whose program's literals have been moved to the end of its arguments, so that calls which differ only in them are alike. */
record ShapedCall(Shape shape, ByteSink literals) {
    /** @param literalTypes a character for each, since whether a program compiles depends on them */
    record Shape(Program program, String literalTypes) {}

    /** Null if the program uses an argument that was not given, whose place a literal would take. */
    static @Nullable ShapedCall of(Program program, int arguments) {
        Rewriter rewriter = new Rewriter(arguments);
        Program rewritten = new Program(rewriter.steps(program.steps()));
        return rewriter.lacksArgument
                ? null
                : new ShapedCall(new Shape(rewritten, rewriter.types.toString()), rewriter.arguments);
    }

    private static final class Rewriter {
        private final ByteSink arguments = new ByteSink(256);
        private final StringBuilder types = new StringBuilder();
        private final int given;
        private boolean lacksArgument;

        Rewriter(int given) {
            this.given = given;
        }

        List<Step> steps(List<Step> steps) {
            List<Step> rewritten = new ArrayList<>(steps.size());
            steps.forEach(step -> rewritten.add(step(step)));
            return rewritten;
        }

        private Step step(Step step) {
            return switch (step) {
                case Step.Row row ->
                    new Step.Row(
                            row.operation(),
                            row.table(),
                            columns(row.values()),
                            row.expect() == null ? null : columns(row.expect()),
                            row.lease() == null ? null : expression(row.lease()),
                            row.quiet());
                case Step.Scan scan ->
                    new Step.Scan(
                            scan.table(),
                            scan.index(),
                            columns(scan.prefix()),
                            columns(scan.from()),
                            columns(scan.to()),
                            columns(scan.after()),
                            scan.limit(),
                            scan.quiet());
                case Step.DeletePrefix delete ->
                    new Step.DeletePrefix(delete.table(), columns(delete.prefix()), delete.quiet());
                case Step.LockTable lock -> lock;
                case Step.If branch ->
                    new Step.If(condition(branch.condition()), steps(branch.then()), steps(branch.otherwise()));
                case Step.Abort abort -> new Step.Abort(expression(abort.reason()));
            };
        }

        private Map<String, Expression> columns(Map<String, Expression> columns) {
            Map<String, Expression> rewritten = new LinkedHashMap<>();
            columns.forEach((name, value) -> rewritten.put(name, expression(value)));
            return rewritten;
        }

        private Condition condition(Condition condition) {
            return switch (condition) {
                case Condition.Found found -> found;
                case Condition.Compare compare ->
                    new Condition.Compare(expression(compare.left()), compare.relation(), expression(compare.right()));
                case Condition.Not not -> new Condition.Not(condition(not.condition()));
                case Condition.All all -> new Condition.All(conditions(all.conditions()));
                case Condition.Any any -> new Condition.Any(conditions(any.conditions()));
            };
        }

        private List<Condition> conditions(List<Condition> conditions) {
            return conditions.stream().map(this::condition).toList();
        }

        private Expression expression(Expression expression) {
            return switch (expression) {
                case Expression.Literal literal -> moveToArguments(literal);
                case Expression.Argument argument -> {
                    lacksArgument |= argument.index() >= given;
                    yield argument;
                }
                case Expression.ColumnOf column -> column;
                case Expression.Sum sum -> new Expression.Sum(expression(sum.left()), expression(sum.right()));
                case Expression.Concat concat ->
                    new Expression.Concat(expression(concat.left()), expression(concat.right()));
            };
        }

        private Expression moveToArguments(Expression.Literal literal) {
            int index = given + types.length();
            int start = arguments.size();
            Values.write(literal.value(), arguments);
            types.append((char) arguments.array()[start]);
            return new Expression.Argument(index);
        }
    }
}
