package io.twinlog.faults.scenarios;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.faults.stage.Stage;
import java.util.List;

/**
 * The network makes running nodes look dead, or nodes come back elsewhere. None of these may reset the memory tables. A bare
 * majority trusts its disks here, since it could otherwise decide nothing, rightly or wrongly.
 */
final class MiddleboxFaults {
    /** Well short of the 30 seconds for which a JVM would repeat the old address. */
    private static final double STALE_NAME_SECONDS = 20;

    static final List<Scenario> ALL = List.of(
            Scenario.of(
                            "rejecting-firewall",
                            "connections to a running minority are refused, and one more restarts",
                            MiddleboxFaults::rejectingFirewall)
                    .cutting()
                    .trustingDisks(),
            Scenario.of(
                            "dead-proxies",
                            "the proxies in front of a running minority die, and one more restarts",
                            MiddleboxFaults::deadProxies)
                    .cutting()
                    .trustingDisks(),
            Scenario.of(
                            "new-addresses",
                            "each node in turn restarts at a new address, under the same host name",
                            MiddleboxFaults::newAddresses)
                    .cutting());

    private MiddleboxFaults() {}

    private static void rejectingFirewall(Stage stage) {
        List<String> walledOff = stage.followers(stage.minority());
        List<String> rest = stage.others(walledOff);
        stage.links().reject(rest, walledOff);
        stage.nodes().restart(stage.anyOf(rest, 1));
        stage.expectNoCommits(PowerFaults.LONG_WAIT_SECONDS);
        stage.links().reject(walledOff, rest);
        NetworkFaults.expectWaitFor(stage, walledOff);
    }

    private static void deadProxies(Stage stage) {
        List<String> proxied = stage.followers(stage.minority());
        List<String> rest = stage.others(proxied);
        for (String node : proxied) {
            stage.links().startProxy(node);
            stage.nodes().restart(List.of(node));
            stage.awaitReady(List.of(node));
        }
        stage.pass(2);
        stage.links().reject(proxied, rest);
        stage.links().killProxies();
        stage.nodes().restart(stage.anyOf(rest, 1));
        NetworkFaults.expectWaitFor(stage, proxied);
    }

    private static void newAddresses(Stage stage) {
        double longest = 0;
        for (String seat : stage.seats()) {
            stage.nodes().kill(List.of(seat));
            // The others look the name up while it still leads to the old address.
            stage.pass(0.5);
            stage.links().moveToNewAddress(seat);
            double started = stage.chronicle().now();
            stage.nodes().start(List.of(seat));
            stage.awaitReady(List.of(seat));
            stage.expectCommits();
            longest = Math.max(longest, stage.chronicle().now() - started);
        }
        stage.note("longest time from a start to ready %.1f s".formatted(longest));
        expect(longest < STALE_NAME_SECONDS, "a node was looked for at its old address");
    }
}
