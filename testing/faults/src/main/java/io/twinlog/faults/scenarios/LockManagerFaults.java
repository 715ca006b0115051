package io.twinlog.faults.scenarios;

import io.twinlog.faults.stage.Links;
import io.twinlog.faults.stage.LockHolders;
import io.twinlog.faults.stage.Stage;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The lock manager fails while clients hold locks from it. */
final class LockManagerFaults {
    static final List<Scenario> ALL = List.of(
            Scenario.of(
                    "kill-lock-manager",
                    "SIGKILL",
                    failover((stage, old) -> stage.nodes().kill(old), (_, _) -> {})),
            Scenario.of(
                    "freeze-lock-manager",
                    "frozen, and woken as its lock holders commit",
                    failover(
                            (stage, old) -> stage.nodes().freeze(old),
                            (stage, old) -> stage.nodes().wake(old))),
            cut(
                    "cut-off-lock-manager",
                    "it reaches its clients but no node",
                    (stage, old) -> stage.links().cut(old, stage.others(old))),
            cut("isolate-lock-manager", "it reaches nobody", (stage, old) -> {
                stage.links().cut(old, stage.others(old));
                stage.links().cut(old, Links.CLIENTS);
            }),
            cut(
                    "deaf-lock-manager",
                    "it can send to the nodes, and hears none",
                    (stage, old) -> stage.links().cutOneWay(stage.others(old), old)),
            cut(
                    "mute-lock-manager",
                    "it hears the nodes, and can send to none",
                    (stage, old) -> stage.links().cutOneWay(old, stage.others(old))));

    private LockManagerFaults() {}

    private static Scenario cut(String name, String summary, BiConsumer<Stage, List<String>> fault) {
        return Scenario.of(name, summary, failover(fault, (_, _) -> {})).cutting();
    }

    private static Consumer<Stage> failover(
            BiConsumer<Stage, List<String>> fault, BiConsumer<Stage, List<String>> asHoldersCommit) {
        return stage -> {
            List<String> old = stage.lockManager();
            try (LockHolders holders = stage.lockHolders()) {
                fault.accept(stage, old);
                holders.overtake();
                asHoldersCommit.accept(stage, old);
                stage.note(holders.expectNoStaleCommit());
            }
            stage.expectCommits();
            stage.pass(2);
        };
    }
}
