package io.twinlog.protocol.program;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** What a transaction's steps alone tell of the tables that it changes if it commits. */
public final class Footprint {
    private final Set<String> mayChange = new HashSet<>();
    private final Set<String> mustChange = new HashSet<>();

    /** Takes a transaction's programs in the order in which they run. */
    public Footprint add(Program program) {
        follow(program.steps(), mustChange);
        return this;
    }

    public boolean isEmpty() {
        return mayChange.isEmpty();
    }

    /** Whether it could commit with changes to memory tables alone, and so leave no record that outlives a reset. */
    public boolean mayCommitInMemory(Predicate<String> isOnDisk) {
        return mustChange.stream().noneMatch(isOnDisk) && !mayChange.stream().allMatch(isOnDisk);
    }

    public boolean mayChangeAny(Predicate<String> tables) {
        return mayChange.stream().anyMatch(tables);
    }

    private void follow(List<Step> steps, Set<String> changed) {
        for (Step step : steps) {
            if (step instanceof Step.If branch) {
                Set<String> changedOtherwise = new HashSet<>(changed);
                follow(branch.then(), changed);
                follow(branch.otherwise(), changedOtherwise);
                changed.retainAll(changedOtherwise);
            } else if (step instanceof Step.OnTable write && write.writes()) {
                noteWrite(write, changed);
            }
        }
    }

    private void noteWrite(Step.OnTable write, Set<String> changed) {
        boolean isFirstInTable = mayChange.add(write.table());
        if (write instanceof Step.Row row && row.operation() != Step.RowOperation.DELETE) {
            if (row.operation() != Step.RowOperation.UPDATE || row.expect() != null) {
                changed.add(row.table());
            }
        } else if (isFirstInTable && write instanceof Step.Row delete && delete.expect() != null) {
            changed.add(delete.table());
        } else {
            // Deleting a row that the transaction itself made leaves no change.
            changed.remove(write.table());
        }
    }
}
