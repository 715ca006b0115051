package io.twinlog.transactions.execute;

import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a program will probably look up, for {@link Lookahead}.
 *
 * @param early those that follow from the arguments alone
 * @param sources the early ones whose rows hold further keys
 * @param dependent those further keys
 */
record KeyHints(Hint[] early, Hint[] sources, Hint[] dependent) {
    /** Stands for the step of a key that no step reads. */
    static final int NO_STEP = -1;

    /**
     * The most keys that are loaded ahead for one program. A longer one gains little from overlapping its misses with
     * other calls'.
     */
    static final int MOST = 16;

    /**
     * The key of a row step, the prefix of a step on many rows, or a new index entry.
     *
     * @param part how many checks come before its step. Steps are numbered from zero in each part.
     * @param dropsEntries whether the step is likely to delete index entries of the row that it finds
     * @param use null unless the step is a get
     */
    record Hint(
            int part,
            int step,
            TableRef table,
            CompiledKey key,
            boolean dropsEntries,
            RowAction.@Nullable ValueUse use) {
        boolean needsValue() {
            return use == null || use.isRead;
        }

        List<Operand> operands() {
            return Arrays.stream(key.columns()).map(column -> column.operand).toList();
        }
    }

    static KeyHints of(List<Hint> all) {
        Map<Integer, Hint> earlySteps = new HashMap<>();
        List<Hint> early = new ArrayList<>();
        Set<Hint> sources = new LinkedHashSet<>();
        List<Hint> dependent = new ArrayList<>();
        for (Hint hint : all) {
            List<Operand> late = hint.operands().stream()
                    .filter(operand -> !operand.isKnownEarly())
                    .toList();
            if (hint.key.memo() == CallFrame.NO_MEMO) {
                continue;
            } else if (late.isEmpty()) {
                earlySteps.put(hint.step, hint);
                addIfNew(early, hint);
                continue;
            }
            List<Hint> needed = late.stream()
                    .map(operand -> operand instanceof Operand.ColumnOf column && !column.added()
                            ? earlySteps.get(column.step())
                            : null)
                    .filter(source -> source != null && source.part == hint.part && !source.table.onDisk())
                    .toList();
            // A frame has one place for each step's number, so it can hold the sources of only one part.
            if (needed.size() == late.size() && (dependent.isEmpty() || dependent.getFirst().part == hint.part)) {
                sources.addAll(needed);
                addIfNew(dependent, hint);
            }
        }
        return new KeyHints(early.toArray(Hint[]::new), sources.toArray(Hint[]::new), dependent.toArray(Hint[]::new));
    }

    private static void addIfNew(List<Hint> hints, Hint hint) {
        if (hints.stream()
                .noneMatch(other -> other.table.equals(hint.table)
                        && other.operands().equals(hint.operands())
                        && (other.dropsEntries || !hint.dropsEntries))) {
            hints.add(hint);
        }
    }
}
