package io.twinlog.faults.scenarios;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.Lease;
import io.twinlog.client.Twinlog;
import io.twinlog.faults.stage.Links;
import io.twinlog.faults.stage.LogTail;
import io.twinlog.faults.stage.Stage;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;

/** Links drop packets. Silence is never evidence, so none of these may reset the memory tables. */
final class NetworkFaults {
    private static final long LEAST_FLOOD_BYTES = 400 << 20;
    private static final long FLOOD_STEP_BYTES = 50 << 20;

    static final List<Scenario> ALL = List.of(
            Scenario.of("three-way-split", "no rack reaches another", NetworkFaults::threeWays)
                    .cutting(),
            Scenario.of("bridge", "two halves reach only the node between them", NetworkFaults::bridge)
                    .cutting(),
            Scenario.of(
                            "beyond-the-window",
                            "a minority misses more than the log keeps; healed; one more crashes",
                            NetworkFaults::beyondTheWindow)
                    .cutting(),
            Scenario.of(
                            "silent-and-restarted",
                            "a minority is silent and one more restarts; the status must say so",
                            NetworkFaults::silentAndRestarted)
                    .cutting()
                    .trustingDisks(),
            Scenario.of("silent-and-strict", "the same without --trust-disks", NetworkFaults::silentAndRestarted)
                    .cutting(),
            Scenario.of("detour", "clients reach every node but the lock manager", NetworkFaults::detour)
                    .cutting(),
            Scenario.of("lost-replies", "requests commit, and no reply arrives", NetworkFaults::lostReplies)
                    .cutting());

    private NetworkFaults() {}

    private static void threeWays(Stage stage) {
        List<String> seats = stage.seats();
        List<String> first = seats.subList(0, seats.size() / 3);
        List<String> second = seats.subList(first.size(), seats.size() * 2 / 3);
        stage.links().cut(first, stage.others(first));
        stage.links().cut(second, stage.others(second));
        stage.expectNoCommits(PowerFaults.LONG_WAIT_SECONDS);
    }

    private static void bridge(Stage stage) {
        List<String> followers = stage.followers(stage.seats().size() - 1);
        List<String> half = followers.subList(0, stage.minority());
        List<String> halfAndBridge = followers.subList(0, stage.minority() + 1);
        stage.links().cut(half, stage.others(halfAndBridge));
        stage.pass(3);
        stage.expectCommits();
        // The lock manager's half now loses its majority, and the other half must take over through the bridge.
        stage.nodes().kill(stage.lockManager());
        stage.pass(1);
        stage.expectCommits();
    }

    private static void beyondTheWindow(Stage stage) {
        List<String> minority = stage.followers(stage.minority());
        List<String> leader = stage.lockManager();
        stage.links().cut(minority, stage.others(minority));
        floodPastTheWindow(stage, leader.getFirst());
        LogTail log = stage.logFromNow(minority.getFirst());
        stage.links().heal();
        stage.nodes().restart(leader);
        stage.awaitReady(stage.seats());
        expect(!log.find(LogTail.MEMORY_COPY).isEmpty(), "the minority needed no copy, so nothing was tested");
    }

    /** The window grows into the memory that the tables leave, so no fixed amount is sure to pass it. */
    private static void floodPastTheWindow(Stage stage, String node) {
        long flooded = 0;
        while (flooded < LEAST_FLOOD_BYTES || flooded < logBytes(stage, node) + FLOOD_STEP_BYTES) {
            stage.floodMemory(FLOOD_STEP_BYTES);
            flooded += FLOOD_STEP_BYTES;
        }
    }

    private static long logBytes(Stage stage, String node) {
        return stage.status(node).path("memory").required("logBytes").asLong();
    }

    private static void silentAndRestarted(Stage stage) {
        List<String> silent = stage.followers(stage.minority());
        List<String> rest = stage.others(silent);
        stage.links().cut(silent, rest);
        stage.nodes().restart(stage.anyOf(rest, 1));
        expectWaitFor(stage, silent);
    }

    /** Nothing commits, and each of the other nodes names the silent seats and the command that ends the wait. */
    static void expectWaitFor(Stage stage, List<String> silent) {
        stage.expectNoCommits(PowerFaults.LONG_WAIT_SECONDS);
        for (String node : stage.others(silent)) {
            JsonNode status = stage.status(node);
            List<String> awaited = status.path("awaitedSeats")
                    .valueStream()
                    .map(JsonNode::asText)
                    .toList();
            expect(Set.copyOf(awaited).equals(Set.copyOf(silent)), node + " awaits " + awaited + ", not " + silent);
            String waitingFor = status.path("waitingFor").asText();
            expect(
                    silent.stream().allMatch(waitingFor::contains) && waitingFor.contains("twinlog seats lost"),
                    node + " does not name the silent seats and the command: " + waitingFor);
        }
    }

    private static void detour(Stage stage) {
        List<Lease.State> news = new CopyOnWriteArrayList<>();
        try (Twinlog db = stage.clientOptions().connect();
                Lease _ = db.leases().hold(Duration.ofSeconds(3), news::add)) {
            List<String> leader = stage.lockManager();
            stage.links().cut(leader, Links.CLIENTS);
            long start = System.nanoTime();
            db.tables().schema();
            stage.note(
                    "a call took " + Duration.ofNanos(System.nanoTime() - start).toMillis() + " ms");
            stage.pass(5);
            stage.expectCommits();
            stage.links().heal();
            stage.pass(5);
            expect(stage.lockManager().equals(leader), "the lead moved, so no detour was needed");
            expect(news.isEmpty(), "the lease was " + news);
        }
    }

    private static void lostReplies(Stage stage) {
        stage.links().cutOneWay(stage.lockManager(), Links.CLIENTS);
        stage.pass(2);
        stage.links().heal();
        stage.expectCommits();
        stage.pass(2);
        // This time the node that knew the answers is gone before it can repeat them.
        List<String> leader = stage.lockManager();
        stage.links().cutOneWay(leader, Links.CLIENTS);
        stage.pass(0.3);
        stage.nodes().kill(leader);
        stage.expectCommits();
    }
}
