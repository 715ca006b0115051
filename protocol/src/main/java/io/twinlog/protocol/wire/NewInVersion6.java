package io.twinlog.protocol.wire;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds and names what a node of release 0.7 could not read, so that a client refuses it rather than send it. */
public final class NewInVersion6 {
    private static final String TOPIC_CONDITION = "a condition on topics";

    private NewInVersion6() {}

    public static Optional<String> in(Command command) {
        if (command instanceof Command.Watch watch && watch.lastIsStart()) {
            return Optional.of("startsWith in a watch");
        }
        Program inline =
                command instanceof Command.WithProgram call ? call.program().inline() : null;
        return inline == null ? Optional.empty() : in(inline);
    }

    public static Optional<String> in(Program program) {
        for (Step any : program.allSteps()) {
            Step step = any instanceof Step.Count count ? count.scan() : any;
            if (step instanceof Step.Scan scan && !scan.selection().columns().isEmpty()) {
                return Optional.of("a scan of chosen columns");
            } else if (step instanceof Step.Scan scan
                    && matchesTopics(scan.selection().where())) {
                return Optional.of(TOPIC_CONDITION);
            } else if (step instanceof Step.If branch && matchesTopics(branch.condition())) {
                return Optional.of(TOPIC_CONDITION);
            } else if (step instanceof Step.DeletePrefix delete
                    && !delete.startsWith().isEmpty()) {
                return Optional.of("startsWith in a delete");
            }
        }
        return Optional.empty();
    }

    private static boolean matchesTopics(@Nullable Condition condition) {
        if (condition instanceof Condition.Compare compare) {
            return compare.relation().isOnTopics();
        } else if (condition instanceof Condition.All all) {
            return all.conditions().stream().anyMatch(NewInVersion6::matchesTopics);
        } else if (condition instanceof Condition.Any any) {
            return any.conditions().stream().anyMatch(NewInVersion6::matchesTopics);
        }
        return condition instanceof Condition.Not not && matchesTopics(not.condition());
    }
}
