package io.twinlog.client.internal;

import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The names that have passed from one column to another between two schemas, in the tables of a program that only reads. */
final class MovedNames {
    private final Set<String> names = new HashSet<>();

    private MovedNames() {}

    /** Whether the program may mean something else under the one schema than under the other. */
    static boolean areUsedBy(Program program, Schema earlier, Schema later) {
        MovedNames moved = new MovedNames();
        List<Step> steps = program.allSteps();
        steps.stream()
                .filter(Step.OnTable.class::isInstance)
                .map(step -> ((Step.OnTable) step).table())
                .distinct()
                .flatMap(name -> earlier.find(name).stream())
                .forEach(table -> moved.add(table, later.withId(table.id())));
        return !moved.names.isEmpty() && steps.stream().anyMatch(moved::in);
    }

    private void add(Table earlier, @Nullable Table later) {
        if (later != null && !later.equals(earlier)) {
            Set<String> known = new HashSet<>();
            earlier.definition().columns().forEach(column -> known.add(column.name()));
            later.definition().columns().stream()
                    .map(column -> column.name())
                    .filter(name -> known.contains(name) && earlier.slotOf(name) != later.slotOf(name))
                    .forEach(names::add);
        }
    }

    private boolean in(Step step) {
        if (step instanceof Step.Row row) {
            return in(row.values()) || in(row.expect());
        } else if (step instanceof Step.Scan scan) {
            return in(scan.prefix())
                    || in(scan.from())
                    || in(scan.to())
                    || in(scan.after())
                    || in(scan.selection().startsWith())
                    || scan.selection().columns().stream().anyMatch(names::contains)
                    || in(scan.selection().where());
        } else if (step instanceof Step.Count count) {
            return in(count.scan());
        }
        return step instanceof Step.If branch && in(branch.condition());
    }

    private boolean in(@Nullable Map<String, Expression> columns) {
        return columns != null
                && columns.entrySet().stream()
                        .anyMatch(column -> names.contains(column.getKey()) || in(column.getValue()));
    }

    private boolean in(@Nullable Condition condition) {
        if (condition instanceof Condition.Compare compare) {
            return in(compare.left()) || in(compare.right());
        } else if (condition instanceof Condition.All all) {
            return all.conditions().stream().anyMatch(this::in);
        } else if (condition instanceof Condition.Any any) {
            return any.conditions().stream().anyMatch(this::in);
        }
        return condition instanceof Condition.Not not && in(not.condition());
    }

    private boolean in(Expression expression) {
        if (expression instanceof Expression.RowColumn column) {
            return names.contains(column.column());
        } else if (expression instanceof Expression.Sum sum) {
            return in(sum.left()) || in(sum.right());
        } else if (expression instanceof Expression.Concat concat) {
            return in(concat.left()) || in(concat.right());
        }
        return expression instanceof Expression.ColumnOf column && names.contains(column.column());
    }
}
