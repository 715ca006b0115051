package io.twinlog.protocol.program;

import java.util.ArrayList;
import java.util.List;

/** Steps that run in order, as one transaction. A step's number counts from zero into each branch in turn. */
public record Program(List<Step> steps) {
    public Program {
        steps = List.copyOf(steps);
    }

    /** Every step, branches included, in the order of their numbers. */
    public List<Step> allSteps() {
        List<Step> all = new ArrayList<>();
        collect(steps, all);
        return all;
    }

    /** Whether any step, on any branch, writes. */
    public boolean mayWrite() {
        return allSteps().stream()
                .anyMatch(step ->
                        step instanceof Step.Note || (step instanceof Step.OnTable onTable && onTable.writes()));
    }

    private static void collect(List<Step> steps, List<Step> all) {
        for (Step step : steps) {
            all.add(step);
            if (step instanceof Step.If branch) {
                collect(branch.then(), all);
                collect(branch.otherwise(), all);
            }
        }
    }
}
