package io.twinlog.transactions.execute;

import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Step;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** About how many bytes of heap a program and its plan take. It also measures the work of compiling and running it. */
final class ProgramWeight {
    private static final int STEP_BYTES = 256;
    private static final int TERM_BYTES = 64;

    private ProgramWeight() {}

    static long ofSteps(List<Step> steps) {
        long bytes = 0;
        for (Step step : steps) {
            bytes += STEP_BYTES
                    + switch (step) {
                        case Step.Row row ->
                            of(row.values()) + (row.expect() == null ? 0 : of(row.expect())) + of(row.lease());
                        case Step.Scan scan -> of(scan);
                        case Step.Count count -> of(count.scan());
                        case Step.DeletePrefix delete -> of(delete.prefix()) + of(delete.startsWith());
                        case Step.LockTable _, Step.Check _ -> 0;
                        case Step.If branch ->
                            of(branch.condition()) + ofSteps(branch.then()) + ofSteps(branch.otherwise());
                        case Step.Abort abort -> of(abort.reason());
                        case Step.Note note -> of(note.entry());
                    };
        }
        return bytes;
    }

    private static long of(Step.Scan scan) {
        Step.Selection selection = scan.selection();
        long bounds = 3 * of(scan.prefix()) + of(scan.from()) + of(scan.to()) + of(scan.after());
        long chosen = selection.columns().stream()
                .mapToLong(name -> TERM_BYTES + name.length())
                .sum();
        return bounds + chosen + of(selection.startsWith()) + (selection.where() == null ? 0 : of(selection.where()));
    }

    private static long of(Map<String, Expression> columns) {
        long bytes = 0;
        for (Map.Entry<String, Expression> column : columns.entrySet()) {
            bytes += TERM_BYTES + column.getKey().length() + of(column.getValue());
        }
        return bytes;
    }

    private static long of(@Nullable Expression expression) {
        return TERM_BYTES
                + switch (expression) {
                    case Expression.Literal(Value.Text text) ->
                        2L * text.value().length();
                    case Expression.Literal(Value.Bytes bytes) -> 2L * bytes.value().length;
                    case Expression.Sum sum -> of(sum.left()) + of(sum.right());
                    case Expression.Concat concat -> of(concat.left()) + of(concat.right());
                    case Expression.ColumnOf column -> column.column().length();
                    case Expression.RowColumn column -> column.column().length();
                    case null, default -> 0;
                };
    }

    private static long of(Condition condition) {
        return TERM_BYTES
                + switch (condition) {
                    case Condition.Found _ -> 0;
                    case Condition.Compare compare -> of(compare.left()) + of(compare.right());
                    case Condition.Not not -> of(not.condition());
                    case Condition.All all ->
                        all.conditions().stream().mapToLong(ProgramWeight::of).sum();
                    case Condition.Any any ->
                        any.conditions().stream().mapToLong(ProgramWeight::of).sum();
                };
    }
}
