package io.twinlog.faults.stage;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.twinlog.checker.history.History;
import io.twinlog.faults.report.Chronicle;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.security.Credential;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The second site of a run and the link to it. Between scenarios it is the standby. */
public final class Standby implements AutoCloseable {
    /** One of the two sites. */
    public enum Side {
        FIRST,
        SECOND;

        Side other() {
            return this == FIRST ? SECOND : FIRST;
        }
    }

    private final LocalCluster first;
    private final LocalCluster second;
    private final Programs programs;
    private final Chronicle chronicle;
    private final Nodes nodes;
    private Process link;
    private boolean isLinkKilled;

    /** Starts the second site, and returns when it follows the first. */
    Standby(LocalCluster first, LocalCluster second, Programs programs, Chronicle chronicle) {
        this.first = first;
        this.second = second;
        this.programs = programs;
        this.chronicle = chronicle;
        // The checker asks only for the first site's downtimes.
        nodes = new Nodes(second, chronicle, new History());
        nodes.start(seats());
        second.awaitReady();
        expectDone(Side.SECOND, "start", "--no-old-backups", other(Side.SECOND));
        link = newLink();
        awaitCurrent(Side.SECOND);
    }

    public Nodes nodes() {
        return nodes;
    }

    public List<String> seats() {
        return second.nodes().stream().map(NodeSpec::name).toList();
    }

    public List<String> lockManager() {
        return List.of(second.awaitLockManager());
    }

    List<String> addresses() {
        return second.seatAddresses();
    }

    private LocalCluster cluster(Side side) {
        return side == Side.FIRST ? first : second;
    }

    /** The option that names the other site, for a command about this one. */
    public String other(Side side) {
        return "--other=" + String.join(",", cluster(side.other()).seatAddresses());
    }

    /** Runs {@code twinlog standby} about that site. */
    public Programs.Exit run(Side side, String... words) {
        chronicle.fault("standby %s at the %s site".formatted(words[0], side == Side.FIRST ? "first" : "second"));
        return programs.run(
                cluster(side).seatAddresses(),
                Stream.concat(Stream.of("standby"), Stream.of(words)).toArray(String[]::new));
    }

    public void expectDone(Side side, String... words) {
        Programs.Exit exit = run(side, words);
        expect(exit.code() == 0, "standby %s gave %d: %s".formatted(words[0], exit.code(), exit.output()));
    }

    public boolean isPrimary(Side side) {
        return site(side).path("role").asText().equals("primary");
    }

    /** Waits until that site is the standby, and has all that the other had acknowledged by now. */
    public void awaitCurrent(Side side) {
        double since = chronicle.now();
        boolean isCurrent = Waiting.until(
                () -> {
                    double waitedMillis = 1000 * (chronicle.now() - since);
                    JsonNode site = site(side);
                    return site.path("role").asText().equals("standby")
                            && site.path("lagMs").asDouble(Double.MAX_VALUE) < waitedMillis;
                },
                Duration.ofMinutes(2));
        expect(isCurrent, "the standby did not catch up: " + site(side));
    }

    private JsonNode site(Side side) {
        LocalCluster cluster = cluster(side);
        return cluster.status(cluster.awaitLockManager())
                .map(status -> status.path("site"))
                .orElse(MissingNode.getInstance());
    }

    private Process newLink() {
        return programs.start("link", Credential.ROOT, addresses(), "standby", "link", other(Side.SECOND));
    }

    public void killLink() {
        chronicle.fault("kill the link");
        isLinkKilled = true;
        link.destroyForcibly().onExit().join();
    }

    /** Does nothing if it runs. */
    public void startLink() {
        if (isLinkKilled) {
            chronicle.fault("start the link");
            link = newLink();
            isLinkKilled = false;
        }
    }

    /** The first site's nodes must run. */
    void repair() {
        startLink();
        expect(link.isAlive(), "the link exited by itself");
        nodes.start(seats());
        second.awaitReady();
        if (isPrimary(Side.SECOND)) {
            awaitCurrent(Side.FIRST);
            expectDone(Side.FIRST, "switch", other(Side.FIRST));
        }
        awaitCurrent(Side.SECOND);
    }

    @Override
    public void close() {
        nodes.close();
    }
}
