package io.twinlog.faults.scenarios;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.faults.stage.Stage;
import io.twinlog.launcher.NodeSpec;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Followers fail while they pass the memory log on to each other. If the load is too light for that, the nodes are
 * first restarted with rotating delivery.
 */
final class RelayFaults {
    private static final int ROUNDS = 5;

    static final List<Scenario> ALL = List.of(
            of("kill-relays", "a minority is killed, one by one", RelayFaults::killOneByOne),
            of("stuttering-relays", "a minority is frozen and woken, again and again", RelayFaults::stutter),
            of("relays-apart", "the followers reach only the lock manager", RelayFaults::apart),
            of(
                    "stale-relays",
                    "relays wake with the entries of a lock manager that has been replaced",
                    RelayFaults::outliveTheLeader));

    private RelayFaults() {}

    private static Scenario of(String name, String summary, Consumer<Stage> script) {
        return Scenario.of(name, summary, stage -> {
                    if (delivery(stage).equals("direct")) {
                        stage.seats().forEach(seat -> restartRotating(stage, seat));
                    }
                    stage.await(() -> !delivery(stage).equals("direct"), "the lock manager uses no relays");
                    stage.note(delivery(stage) + " delivery");
                    script.accept(stage);
                })
                .cutting();
    }

    private static void restartRotating(Stage stage, String seat) {
        NodeSpec spec = stage.nodes().spec(seat);
        Stream<String> flags = spec.flags().stream().filter(flag -> !flag.startsWith("--delivery"));
        stage.nodes().stop(List.of(seat));
        stage.nodes()
                .define(spec.withFlags(
                        Stream.concat(flags, Stream.of("--delivery=rotating")).toList()));
        stage.nodes().start(List.of(seat));
        stage.awaitReady(stage.seats());
    }

    private static String delivery(Stage stage) {
        return stage.status(stage.lockManager().getFirst())
                .path("links")
                .path("delivery")
                .asText("direct");
    }

    private static void killOneByOne(Stage stage) {
        for (String relay : stage.followers(stage.minority())) {
            stage.nodes().kill(List.of(relay));
            stage.expectCommits();
            stage.pass(1);
        }
    }

    private static void stutter(Stage stage) {
        for (int round = 0; round < ROUNDS; round++) {
            List<String> relays = stage.followers(1 + round % stage.minority());
            stage.nodes().freeze(relays);
            stage.expectCommits();
            stage.pass(0.3 * stage.random().nextDouble());
            stage.nodes().wake(relays);
            stage.pass(0.5);
        }
    }

    private static void apart(Stage stage) {
        List<String> leader = stage.lockManager();
        List<String> followers = stage.others(leader);
        for (int i = 1; i < followers.size(); i++) {
            stage.links().cut(followers.subList(0, i), followers.subList(i, i + 1));
        }
        stage.pass(3);
        stage.expectCommits();
        for (String follower : followers) {
            long committed = memoryLog(stage, leader.getFirst(), "commitIndex");
            stage.await(() -> memoryLog(stage, follower, "appliedIndex") >= committed, follower + " is left behind");
        }
        expect(stage.lockManager().equals(leader), "the lead moved, though every node reached the lock manager");
    }

    private static long memoryLog(Stage stage, String node, String field) {
        return stage.status(node).path("memoryLog").required(field).asLong();
    }

    private static void outliveTheLeader(Stage stage) {
        List<String> leader = stage.lockManager();
        List<String> relays = stage.followers(stage.minority() - 1);
        stage.nodes().freeze(relays);
        stage.nodes().kill(leader);
        stage.expectCommits();
        stage.nodes().wake(relays);
        stage.pass(1);
        stage.expectCommits();
    }
}
