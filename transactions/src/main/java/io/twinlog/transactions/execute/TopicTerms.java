package io.twinlog.transactions.execute;

import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Sieve;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TopicMatcher;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conditions on topics in one scan's filter.
 *
 * @param fixed those whose pattern is the same for every row
 * @param sifting the one of them by which the scan skips, if any
 * @param column the place of its column in the scan's order
 */
record TopicTerms(List<CompiledCondition.Match> fixed, CompiledCondition.@Nullable Match sifting, int column) {

    /**
     * A scan skips by the earliest column of its order on which every row that passes must match.
     *
     * @param order the columns by which its rows are sorted
     * @param firstFree the place of the first that its prefix does not fix
     */
    static TopicTerms of(
            CompiledCondition filter,
            List<CompiledCondition.Match> fixed,
            int step,
            Table table,
            List<String> order,
            int firstFree) {
        List<CompiledCondition.Match> required = new ArrayList<>();
        collectRequired(filter, required);
        for (int column = firstFree; column < order.size() && !required.isEmpty(); column++) {
            int slot = table.slotOf(order.get(column));
            for (CompiledCondition.Match match : required) {
                if (match.text() instanceof Operand.ColumnOf tested
                        && tested.step() == step
                        && tested.slot() == slot
                        && table.columnAt(slot).type() == ColumnType.STRING) {
                    return new TopicTerms(fixed, match, column);
                }
            }
        }
        return new TopicTerms(fixed, null, 0);
    }

    private static void collectRequired(CompiledCondition check, List<CompiledCondition.Match> required) {
        if (check instanceof CompiledCondition.Match match && match.isFixed()) {
            required.add(match);
        } else if (check instanceof CompiledCondition.ShortCircuit all
                && (!all.deciding() || all.checks().length == 1)) {
            for (CompiledCondition part : all.checks()) {
                collectRequired(part, required);
            }
        }
    }

    /** Fails on a bad pattern, even if there is no row to test. Returns null if the scan cannot skip. */
    @Nullable
    Sieve begin(CallFrame frame) {
        fixed.forEach(match -> match.checkedMatcher(frame));
        if (sifting == null) {
            return null;
        }
        TopicMatcher matcher = sifting.checkedMatcher(frame);
        return new Sieve(column, matcher);
    }
}
