package io.twinlog.server.json;

import io.twinlog.protocol.Limits;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a transaction that has committed, with no names or values. The program cannot run. It has only what
 * {@link ResultWriter} needs to give results their shape.
 */
final class Outline {
    private static final Step WRITE = new Step.Row(Step.RowOperation.PUT, "", Map.of(), null, null, false);

    private static final Condition ALWAYS = new Condition.All(List.of());

    private static final int STEP_BYTES = 128;

    private Outline() {}

    static Program of(Program program) {
        return new Program(of(program.steps()));
    }

    private static List<Step> of(List<Step> steps) {
        return steps.stream()
                .map(step -> switch (step) {
                    case Step.If branch -> new Step.If(ALWAYS, of(branch.then()), of(branch.otherwise()));
                    case Step.Scan scan -> scan(scan.index(), scan.limit());
                    case Step.Count(Step.Scan scan) -> new Step.Count(scan(scan.index(), scan.limit()));
                    default -> WRITE;
                })
                .toList();
    }

    /** About what the outline of these steps takes of the heap. */
    static long bytesOf(List<Step> steps) {
        long bytes = 0;
        for (Step step : steps) {
            bytes += switch (step) {
                case Step.If branch -> STEP_BYTES + bytesOf(branch.then()) + bytesOf(branch.otherwise());
                case Step.Scan _, Step.Count _ -> STEP_BYTES + Limits.NAME_LENGTH;
                default -> Integer.BYTES;
            };
        }
        return bytes;
    }

    /** Reads them without a schema. */
    static Program of(Input steps) {
        return new Program(steps.list(Outline::step));
    }

    private static Step step(Input given) {
        Input step = given.withoutNulls(List.of("then", "else"));
        return switch (step.field("op").text()) {
            case "if" -> new Step.If(ALWAYS, branch(step, "then"), branch(step, "else"));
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
        return scan(index == null ? null : index.text(), limit);
    }

    private static Step.Scan scan(@Nullable String index, int limit) {
        return new Step.Scan("", index, Map.of(), Map.of(), Map.of(), Map.of(), limit, false);
    }
}
