package io.twinlog.faults.stage;

import io.twinlog.checker.history.Downtime;
import io.twinlog.checker.history.History;
import io.twinlog.faults.report.Chronicle;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Ends and starts the nodes' processes, and keeps the record of when each was not up. */
public final class Nodes implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int POLLS_PER_SAMPLE = 10;

    private final LocalCluster cluster;
    private final Chronicle chronicle;
    private final History history;
    private final Map<String, Long> downSince = new ConcurrentHashMap<>();
    private final Set<String> running = ConcurrentHashMap.newKeySet();
    private final Set<String> watched = ConcurrentHashMap.newKeySet();
    private final Set<String> exitedUnasked = ConcurrentHashMap.newKeySet();
    private final List<Rationing> rationings = new ArrayList<>();
    private volatile long faults;
    private volatile boolean closed;

    Nodes(LocalCluster cluster, Chronicle chronicle, History history) {
        this.cluster = cluster;
        this.chronicle = chronicle;
        this.history = history;
    }

    /** Starts those that are not running, and does not wait. */
    public synchronized void start(List<String> names) {
        List<String> stopped =
                names.stream().filter(name -> cluster.handle(name).isEmpty()).toList();
        act("start", stopped, cluster::start);
        running.addAll(stopped);
        for (String name : stopped) {
            downSince.putIfAbsent(name, chronicle.nanos());
            if (watched.add(name)) {
                Thread.ofVirtual().start(() -> watch(name));
            }
        }
    }

    public void kill(List<String> names) {
        end("kill", names, cluster::kill);
    }

    public void stop(List<String> names) {
        end("stop", names, cluster::stop);
    }

    public void restart(List<String> names) {
        kill(names);
        start(names);
    }

    public void freeze(List<String> names) {
        act("freeze", names, cluster::pause);
    }

    public void wake(List<String> names) {
        act("wake", names, cluster::resume);
    }

    public synchronized void starve(String name) {
        chronicle.fault("starve " + name);
        rationings.add(new Rationing(cluster.handle(name).orElseThrow()));
    }

    synchronized void endStarving() {
        rationings.forEach(Rationing::close);
        rationings.clear();
    }

    private synchronized void end(String verb, List<String> names, Consumer<String[]> how) {
        names.forEach(running::remove);
        countAsDown(names);
        act(verb, names, how);
    }

    synchronized void countAsDown(List<String> names) {
        faults++;
        names.forEach(name -> downSince.putIfAbsent(name, chronicle.nanos()));
    }

    private void act(String verb, List<String> names, Consumer<String[]> how) {
        // To the launcher, no name means every node.
        if (!names.isEmpty()) {
            chronicle.fault(verb + " " + String.join(" ", names));
            how.accept(names.toArray(String[]::new));
        }
    }

    /** Those whose process ended by itself since the last call. */
    List<String> takeExits() {
        List<String> names = exitedUnasked.stream().sorted().toList();
        names.forEach(exitedUnasked::remove);
        return names;
    }

    /** Changes how a node is next started. */
    public void define(NodeSpec spec) {
        cluster.define(spec);
    }

    public NodeSpec spec(String name) {
        return cluster.node(name);
    }

    private void watch(String name) {
        for (int poll = 0; !closed; poll++) {
            Waiting.sleep(POLL);
            long faultsBefore = faults;
            if (!running.contains(name)) {
                continue;
            }
            if (downSince.containsKey(name) && cluster.isReady(name)) {
                markUp(name, faultsBefore);
            }
            look(name, poll % POLLS_PER_SAMPLE == 0);
        }
    }

    /** The answer may be from before a fault that came meanwhile. */
    private synchronized void markUp(String name, long faultsBefore) {
        Long since = faults == faultsBefore ? downSince.remove(name) : null;
        if (since != null) {
            history.add(new Downtime(name, since, chronicle.nanos()));
        }
    }

    private synchronized void look(String name, boolean measure) {
        if (!running.contains(name)) {
            return;
        }
        Optional<ProcessHandle> process = cluster.handle(name);
        if (process.isPresent() && measure) {
            sampleMemory(name, process.get());
        } else if (process.isEmpty() && !cluster.isClosed()) {
            running.remove(name);
            downSince.putIfAbsent(name, chronicle.nanos() - POLL.toNanos());
            exitedUnasked.add(name);
            chronicle.fault(name + " exited by itself");
        }
    }

    private void sampleMemory(String name, ProcessHandle process) {
        try {
            Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .forEach(line -> chronicle.sawMemory(name, Long.parseLong(line.replaceAll("[^0-9]", "")) << 10));
        } catch (IOException justEnded) {
            // A process that has gone has no memory to measure.
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        endStarving();
        running.clear();
        downSince.forEach((name, since) -> history.add(new Downtime(name, since, Long.MAX_VALUE)));
        downSince.clear();
        cluster.close();
    }
}
