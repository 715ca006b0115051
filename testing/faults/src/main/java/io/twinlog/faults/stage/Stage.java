package io.twinlog.faults.stage;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.checker.history.Downtime;
import io.twinlog.checker.history.History;
import io.twinlog.checker.history.Seating;
import io.twinlog.client.Columns;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.faults.report.Chronicle;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a scenario acts through. The limits here are for telling stuck from slow; they are no speed targets. */
public final class Stage implements AutoCloseable {
    private static final Duration COMMIT_LIMIT = Duration.ofSeconds(20);
    private static final Duration READY_LIMIT = Duration.ofMinutes(2);
    private static final String TRUST_DISKS = "--trust-disks";

    private final Site site;
    private final LocalCluster cluster;
    private final Chronicle chronicle;
    private final History history;
    private final RandomGenerator random;
    private final Nodes nodes;
    private final Links links;
    private final Disks disks;
    private final Programs programs;
    private final @Nullable Standby standby;
    private final Twinlog client;
    private final Probe probe;
    private final List<String> notes = new ArrayList<>();
    private volatile List<String> seats;
    private long seatedAt;
    private boolean trustDisks;

    /** Starts the cluster, and returns when it commits. */
    public Stage(Site site, Programs programs, Chronicle chronicle, History history, long seed) {
        this.site = site;
        this.programs = programs;
        this.chronicle = chronicle;
        this.history = history;
        cluster = site.cluster();
        random = new SplittableRandom(seed);
        seats = site.firstSeats();
        nodes = new Nodes(cluster, chronicle, history);
        links = new Links(site.network(), chronicle);
        disks = new Disks(site.folder(), cluster, chronicle);
        nodes.start(seats);
        awaitReady(seats);
        LocalCluster second = site.standby();
        standby = second == null ? null : new Standby(cluster, second, programs, chronicle);
        client = newClient();
        client.onNewEpoch(chronicle::sawEpoch);
        probe = new Probe(client);
    }

    private Twinlog newClient() {
        return clientOptions().timeout(COMMIT_LIMIT).connect();
    }

    public Options clientOptions() {
        return cluster.client(clientAddresses());
    }

    /** Those of the seats, and of a standby's. */
    public List<String> clientAddresses() {
        return standby == null
                ? addresses()
                : Stream.concat(addresses().stream(), standby.addresses().stream())
                        .toList();
    }

    public List<String> addresses() {
        return seats.stream().map(seat -> nodes.spec(seat).seat()).toList();
    }

    public Nodes nodes() {
        return nodes;
    }

    public Programs programs() {
        return programs;
    }

    public Standby standby() {
        return Objects.requireNonNull(standby, "the run has no standby");
    }

    /** The nodes of either site whose processes ended by themselves since the last call. */
    public List<String> takeExits() {
        List<String> exits = new ArrayList<>(nodes.takeExits());
        if (standby != null) {
            exits.addAll(standby.nodes().takeExits());
        }
        return exits;
    }

    public Links links() {
        return links;
    }

    public Disks disks() {
        return disks;
    }

    public Site site() {
        return site;
    }

    public Chronicle chronicle() {
        return chronicle;
    }

    public RandomGenerator random() {
        return random;
    }

    public List<String> seats() {
        return seats;
    }

    public int majority() {
        return seats.size() / 2 + 1;
    }

    public int minority() {
        return seats.size() - majority();
    }

    /** A list of one, since faults take lists. */
    public List<String> lockManager() {
        return List.of(cluster.awaitLockManager());
    }

    public List<String> others(List<String> these) {
        return seats.stream().filter(seat -> !these.contains(seat)).toList();
    }

    public List<String> followers(int count) {
        return anyOf(others(lockManager()), count);
    }

    public List<String> anyOf(List<String> candidates, int count) {
        List<String> shuffled = new ArrayList<>(candidates);
        Collections.shuffle(shuffled, random);
        return List.copyOf(shuffled.subList(0, count));
    }

    public JsonNode status(String node) {
        return cluster.status(node).orElseThrow(() -> new IllegalStateException(node + " gives no status"));
    }

    public LogTail logFromNow(String node) {
        return new LogTail(cluster.logFile(node));
    }

    public LockHolders lockHolders() {
        return new LockHolders(newClient(), client, probe);
    }

    public void pass(double seconds) {
        Waiting.sleep(Duration.ofMillis((long) (seconds * 1000)));
    }

    public void await(BooleanSupplier condition, String otherwise) {
        expect(Waiting.until(condition, READY_LIMIT), otherwise);
    }

    public void awaitReady(List<String> names) {
        cluster.awaitReady(READY_LIMIT, names.toArray(String[]::new));
    }

    /** Returns the epoch in which a mixed transaction, begun now, committed. */
    public long expectCommits() {
        long epoch = probe.write(Probe.BOTH, COMMIT_LIMIT).orElse(0);
        expect(epoch != 0, "nothing committed for " + COMMIT_LIMIT.toSeconds() + " s");
        chronicle.sawEpoch(epoch);
        return epoch;
    }

    public void expectMemoryCommits() {
        expect(probe.write(List.of(Probe.MEMORY), COMMIT_LIMIT).isPresent(), "no memory transaction committed");
    }

    public void expectNoCommits(double seconds) {
        Duration time = Duration.ofMillis((long) (seconds * 1000));
        expect(probe.write(Probe.BOTH, time).isEmpty(), "a mixed transaction committed with no majority to hold it");
    }

    /** Passes this many bytes through the memory log, and leaves one row. */
    public void floodMemory(long bytes) {
        Columns key = probe.newKey();
        probe.flood(Probe.MEMORY, () -> key, bytes, random);
    }

    /** Adds this many bytes to the disk tables. */
    public void floodDisk(long bytes) {
        probe.flood(Probe.DISK, probe::newKey, bytes, random);
    }

    public void declareLost(List<String> silent) {
        chronicle.fault("declare lost " + String.join(" ", silent));
        nodes.countAsDown(silent);
        ObjectNode argument = JsonNodeFactory.instance.objectNode();
        silent.forEach(argument.putArray("seats")::add);
        order("seats-lost", argument, others(silent));
    }

    /** Runs a step that raises the epoch though no seat is lost, and tells the checker when that was. */
    public void causeReset(Runnable step) {
        long from = chronicle.nanos();
        try {
            step.run();
        } finally {
            seats.forEach(seat -> history.add(new Downtime(seat, from, chronicle.nanos())));
        }
    }

    /** Returns once the cluster has done it. New seats must be running. */
    public void changeSeats(List<String> wanted) {
        chronicle.fault("change the seats to " + String.join(" ", wanted));
        ObjectNode argument = JsonNodeFactory.instance.objectNode();
        var list = argument.putArray("seats");
        wanted.forEach(seat -> list.addObject()
                .put("name", seat)
                .put("address", nodes.spec(seat).seat()));
        long begun = chronicle.nanos();
        order("seats-change", argument, seats.stream().filter(wanted::contains).toList());
        history.add(new Seating(seats, seatedAt, chronicle.nanos()));
        seats = List.copyOf(wanted);
        seatedAt = begun;
    }

    /** Asks one node after another, as an operator would, since a fault may strike the one that was asked. */
    private void order(String action, JsonNode argument, List<String> askable) {
        List<String> refusals = new ArrayList<>();
        boolean done = Waiting.until(
                () -> {
                    String node = askable.get(refusals.size() % askable.size());
                    try {
                        client.onNode(nodes.spec(node).seat()).admin(action, argument.toString());
                        return true;
                    } catch (TwinlogException.Refused | TwinlogException.UnknownOutcome e) {
                        refusals.add(e.getMessage());
                        pass(0.2);
                        return false;
                    }
                },
                READY_LIMIT);
        expect(done, action + " was never done: " + (done ? "" : refusals.getLast()));
    }

    /** Adds to the scenario's line in the report. */
    public void note(String text) {
        notes.add(text);
    }

    public List<String> takeNotes() {
        List<String> taken = List.copyOf(notes);
        notes.clear();
        return taken;
    }

    /** Restarts the nodes in turn, unless they already run with that setting. */
    public void setTrustDisks(boolean wanted) {
        if (wanted == trustDisks) {
            return;
        }
        trustDisks = wanted;
        for (String seat : seats) {
            List<String> flags = new ArrayList<>(nodes.spec(seat).flags());
            flags.remove(TRUST_DISKS);
            if (wanted) {
                flags.add(TRUST_DISKS);
            }
            nodes.define(nodes.spec(seat).withFlags(flags));
            nodes.stop(List.of(seat));
            nodes.start(List.of(seat));
            awaitReady(List.of(seat));
        }
    }

    /** Undoes every fault, and waits until each seat is ready. */
    public void repair() {
        links.heal();
        disks.mend();
        nodes.endStarving();
        cluster.resume();
        nodes.start(seats);
        awaitReady(seats);
        if (standby != null) {
            standby.repair();
        }
    }

    /** Completes the record of faults. */
    @Override
    public void close() {
        history.add(new Seating(seats, seatedAt, Long.MAX_VALUE));
        client.close();
        nodes.close();
        if (standby != null) {
            standby.close();
        }
    }
}
