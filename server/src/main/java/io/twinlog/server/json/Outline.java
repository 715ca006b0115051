package io.twinlog.server.json;

import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.List;
import java.util.Map;

/**
 * The steps of a JSON transaction that has committed before, read without a schema. The program cannot run. It has only what
 * {@link ResultWriter} needs to give results their shape.
 */
final class Outline {
    private static final Step WRITE = new Step.Row(Step.RowOperation.PUT, "", Map.of(), null, null, false);

    private Outline() {}

    static Program of(Input steps) {
        return new Program(steps.list(Outline::step));
    }

    private static Step step(Input given) {
        Input step = given.withoutNulls(List.of("then", "else"));
        return switch (step.field("op").text()) {
            case "if" -> new Step.If(new Condition.All(List.of()), branch(step, "then"), branch(step, "else"));
            case "scan" -> scan(step);
            case "count" -> new Step.Count(scan(step));
            default -> WRITE;
        };
    }

    private static List<Step> branch(Input step, String field) {
        return step.optional(field, steps -> steps.list(Outline::step), List.of());
    }

    private static Step.Scan scan(Input step) {
        Input index = step.optional("index");
        int limit = step.optional("limit") == null ? Step.Count.ALL : 1;
        return new Step.Scan(
                "", index == null ? null : index.text(), Map.of(), Map.of(), Map.of(), Map.of(), limit, false);
    }
}
