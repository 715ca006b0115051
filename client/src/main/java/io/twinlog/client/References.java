package io.twinlog.client;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Step;
import io.twinlog.protocol.wire.Wire;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Refuses steps that use a handle of other {@link Steps}. Here its number would mean another step, and so another row. */
final class References {
    private final Object builder;

    /** The search stops at the limits of a program, past which that is refused anyway. */
    private int termsLeft = Wire.PROGRAM_TERMS;

    References(Object builder) {
        this.builder = builder;
    }

    void check(List<Step> steps) {
        steps.forEach(this::check);
    }

    private void check(Step step) {
        if (step instanceof Step.Row row) {
            check(row.values());
            check(row.expect() == null ? Map.of() : row.expect());
            check(row.lease(), 1);
        } else if (step instanceof Step.Scan scan) {
            List.of(
                            scan.prefix(),
                            scan.from(),
                            scan.to(),
                            scan.after(),
                            scan.selection().startsWith())
                    .forEach(this::check);
            check(scan.selection().where(), 1);
        } else if (step instanceof Step.Count count) {
            check(count.scan());
        } else if (step instanceof Step.DeletePrefix delete) {
            check(delete.prefix());
            check(delete.startsWith());
        } else if (step instanceof Step.Abort abort) {
            check(abort.reason(), 1);
        } else if (step instanceof Step.If branch) {
            check(branch.condition(), 1);
            check(branch.then());
            check(branch.otherwise());
        }
    }

    private void check(Map<String, Expression> columns) {
        columns.forEach((name, value) -> check(value, 1));
    }

    private void check(@Nullable Expression expression, int depth) {
        if (expression == null || isPastLimits(depth)) {
            return;
        } else if (expression instanceof Expression.ColumnOf column) {
            requireOwn(column.builder());
        } else if (expression instanceof Expression.CountOf count) {
            requireOwn(count.rows().builder());
        } else if (expression instanceof Expression.Sum sum) {
            check(sum.left(), depth + 1);
            check(sum.right(), depth + 1);
        } else if (expression instanceof Expression.Concat concat) {
            check(concat.left(), depth + 1);
            check(concat.right(), depth + 1);
        }
    }

    private void check(@Nullable Condition condition, int depth) {
        if (condition == null || isPastLimits(depth)) {
            return;
        } else if (condition instanceof Condition.Found found) {
            requireOwn(found.builder());
        } else if (condition instanceof Condition.Compare compare) {
            check(compare.left(), 1);
            check(compare.right(), 1);
        } else if (condition instanceof Condition.Not not) {
            check(not.condition(), depth + 1);
        } else if (condition instanceof Condition.All all) {
            all.conditions().forEach(each -> check(each, depth + 1));
        } else if (condition instanceof Condition.Any any) {
            any.conditions().forEach(each -> check(each, depth + 1));
        }
    }

    private boolean isPastLimits(int depth) {
        return depth > Limits.NESTING || --termsLeft < 0;
    }

    private void requireOwn(@Nullable Object numberedBy) {
        if (numberedBy != null && !numberedBy.equals(builder)) {
            throw TwinlogException.of(
                    ErrorCode.BAD_REQUEST,
                    "a step uses the handle of a step in another program. In an interactive transaction a handle lasts"
                            + " only until the next read or run, so get the row and use its values");
        }
    }
}
