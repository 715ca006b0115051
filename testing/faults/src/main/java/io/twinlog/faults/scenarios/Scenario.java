package io.twinlog.faults.scenarios;

import io.twinlog.faults.stage.Ground;
import io.twinlog.faults.stage.Stage;
import java.util.function.Consumer;

/**
 * A script of faults. It begins with every node ready, and whatever it leaves broken is repaired after it.
 *
 * @param resets whether the epoch must rise; otherwise it must stay
 * @param cuts whether it needs links that can be cut
 * @param trustsDisks whether the nodes run with {@code --trust-disks}
 */
public record Scenario(
        String name,
        String summary,
        boolean resets,
        boolean cuts,
        boolean trustsDisks,
        Ground ground,
        Consumer<Stage> script) {
    static Scenario of(String name, String summary, Consumer<Stage> script) {
        return new Scenario(name, summary, false, false, false, Ground.PLAIN, script);
    }

    Scenario resetting() {
        return new Scenario(name, summary, true, cuts, trustsDisks, ground, script);
    }

    Scenario cutting() {
        return new Scenario(name, summary, resets, true, trustsDisks, ground, script);
    }

    Scenario trustingDisks() {
        return new Scenario(name, summary, resets, cuts, true, ground, script);
    }

    Scenario on(Ground needed) {
        return new Scenario(name, summary, resets, cuts, trustsDisks, needed, script);
    }
}
