package io.twinlog.simulation.checks;

import io.twinlog.core.cluster.roles.Cluster;
import io.twinlog.core.commit.Tail;
import io.twinlog.core.state.CallId;
import io.twinlog.core.state.MemoryEntry;
import io.twinlog.core.worker.View;
import io.twinlog.core.worker.Worker;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Request;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.SimulatedNode.Life;
import io.twinlog.simulation.world.Network;
import io.twinlog.simulation.world.Time;
import io.twinlog.simulation.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * No call takes effect that began to run after its deadline. Times here are the world's, so nothing rests on what clients
 * and nodes tell each other of their clocks. A call of any kind that succeeds must have reached a node in time, and a
 * commit in the memory log must come from a batch that began in time. Only the drift of steady clocks excuses lateness.
 */
public final class NoDeadCall implements SimulatedNode.Observer, SimulatedClient.Observer {
    /** Timeouts travel in whole milliseconds, and count from a stamp that may be that old. */
    private static final long ROUNDING = Time.MILLISECOND;

    private static final long NEVER = Long.MAX_VALUE;

    private final World world;
    private final Network network;
    private final Map<CallId, Long> deadlines = new HashMap<>();
    private final Map<CallId, Long> arrivals = new HashMap<>();
    private final Map<Life, Reign> reigns = new HashMap<>();

    /** One registration of a lock manager. */
    private static final class Reign {
        final Tail tail;
        /** The commits after each key, up to the next, began no earlier than its value. */
        final NavigableMap<Long, Long> begun = new TreeMap<>();

        final Map<Worker, Long> inBatchSince = new HashMap<>();
        long position;
        long checkedIndex;

        Reign(Tail tail, long checkedIndex) {
            this.tail = tail;
            this.position = tail.position();
            this.checkedIndex = checkedIndex;
        }
    }

    public NoDeadCall(SimulatedCluster cluster) {
        this.network = cluster.network();
        this.world = cluster.world();
    }

    /** A renewal is left out. It changes no row, and is safe at any time. */
    @Override
    public void sent(long clientId, Request.Call call) {
        if (!(call.command() instanceof Command.Local || call.command() instanceof Command.RenewLease)) {
            long deadline = world.now() + call.timeoutMs() * Time.MILLISECOND + ROUNDING;
            deadlines.merge(new CallId(clientId, call.sequence()), deadline, Math::min);
        }
    }

    @Override
    public void callArrived(long clientId, long sequence) {
        arrivals.putIfAbsent(new CallId(clientId, sequence), world.now());
    }

    @Override
    public void done(long clientId, long sequence) {
        CallId call = new CallId(clientId, sequence);
        expectInTime(call, arrivals.getOrDefault(call, NEVER), "succeeded, but first reached a node");
    }

    @Override
    public void started(Life life) {}

    @Override
    public void passEnded(Life life) {
        List<Worker> workers = life.node().workers();
        Cluster node = life.node().cluster();
        if (!(workers.getFirst().place().view() instanceof View.Leading leading) || node.leadership() == 0) {
            reigns.remove(life);
            return;
        }
        Reign reign = reigns.get(life);
        if (reign == null || !reign.tail.equals(leading.tail())) {
            reign = new Reign(leading.tail(), node.lastMemoryIndex());
            reigns.put(life, reign);
        }
        noteRuns(reign, workers);
        for (long index = reign.checkedIndex + 1; index <= node.lastMemoryIndex(); index++) {
            // An entry can be read only once it has been applied.
            byte[] entry = node.memoryEntry(index);
            if (entry != null) {
                checkCommits(new MemoryEntry(entry), reign);
                reign.checkedIndex = index;
            }
        }
    }

    private void noteRuns(Reign reign, List<Worker> workers) {
        if (reign.tail.position() > reign.position) {
            reign.begun.put(reign.position, reign.inBatchSince.values().stream().reduce(world.now(), Math::min));
            reign.position = reign.tail.position();
        }
        for (Worker worker : workers) {
            if (worker.isInBatch()) {
                reign.inBatchSince.putIfAbsent(worker, world.now());
            } else {
                reign.inBatchSince.remove(worker);
            }
        }
    }

    private void checkCommits(MemoryEntry record, Reign reign) {
        while (record.next()) {
            Map.Entry<Long, Long> begun = reign.begun.lowerEntry(record.position());
            if (record.kind() == MemoryEntry.Kind.COMMIT && begun != null) {
                expectInTime(new CallId(record.clientId(), record.sequence()), begun.getValue(), "began to run");
            }
        }
    }

    private void expectInTime(CallId call, long time, String what) {
        long deadline = deadlines.getOrDefault(call, NEVER);
        if (time > deadline && time - network.greatestDrift() > deadline) {
            throw new AssertionError(
                    "dead call: " + call + " " + what + " " + (time - deadline) + " ns after its deadline");
        }
    }

    @Override
    public void died(Life life) {
        reigns.remove(life);
    }
}
