package io.twinlog.faults.scenarios;

import io.twinlog.faults.stage.Stage;
import java.util.function.Consumer;

/**
 * A script of faults. It begins with every node ready, and whatever it leaves broken is repaired after it.
 *
 * @param resets whether the epoch must rise; otherwise it must stay
 * @param cuts whether it needs links that can be cut
 * @param trustsDisks whether the nodes run with {@code --trust-disks}
 * @param falters whether it needs zones, whose links can stall
 */
public record Scenario(
        String name,
        String summary,
        boolean resets,
        boolean cuts,
        boolean trustsDisks,
        boolean falters,
        Consumer<Stage> script) {
    static Scenario of(String name, String summary, Consumer<Stage> script) {
        return new Scenario(name, summary, false, false, false, false, script);
    }

    Scenario resetting() {
        return new Scenario(name, summary, true, cuts, trustsDisks, falters, script);
    }

    Scenario cutting() {
        return new Scenario(name, summary, resets, true, trustsDisks, falters, script);
    }

    Scenario trustingDisks() {
        return new Scenario(name, summary, resets, cuts, true, falters, script);
    }

    Scenario faltering() {
        return new Scenario(name, summary, resets, cuts, trustsDisks, true, script);
    }
}
