package io.twinlog.simulation.checks;

import io.twinlog.cluster.roles.Cluster;
import io.twinlog.node.sessions.TableView;
import io.twinlog.node.sessions.Worker;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Request;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.SimulatedNode.Life;
import io.twinlog.simulation.world.Task;
import io.twinlog.simulation.world.Time;
import io.twinlog.simulation.world.World;
import io.twinlog.transactions.commit.Tail;
import io.twinlog.transactions.state.CallId;
import io.twinlog.transactions.state.MemoryEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * No call takes effect that began to run after its deadline. Times here are the world's, so nothing rests on what clients
 * and nodes tell each other of their clocks. A call of any kind that succeeds must have reached a node in time, and a
 * commit in the memory log must come from a batch that began in time. Only drift excuses lateness: that of the
 * client's clock during the call, and that of the one node's clock, which the client may have read long before.
 */
public final class NoDeadCall implements SimulatedNode.Observer, SimulatedClient.Observer {
    /** Timeouts travel in whole milliseconds, and count from a stamp that may be that old. */
    private static final long ROUNDING = Time.MILLISECOND;

    /** @param lostBefore by the client's clock, when it first sent the call */
    private record Sent(long deadline, Task client, long lostBefore) {}

    /** @param lost by the node's clock */
    private record Moment(long time, long lost) {}

    private static final Moment NEVER = new Moment(Long.MAX_VALUE, 0);

    private final World world;
    private final Map<CallId, Sent> sent = new HashMap<>();
    private final Map<CallId, Moment> arrivals = new HashMap<>();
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
        this.world = cluster.world();
    }

    /** A renewal is left out. It changes no row, and is safe at any time. */
    @Override
    public void sent(Task client, long clientId, Request.Call call) {
        if (!(call.command() instanceof Command.Local || call.command() instanceof Command.RenewLease)) {
            long deadline = world.now() + call.timeoutMs() * Time.MILLISECOND + ROUNDING;
            sent.merge(
                    new CallId(clientId, call.sequence()),
                    new Sent(deadline, client, client.lostNanos()),
                    (first, _) -> new Sent(Math.min(first.deadline, deadline), client, first.lostBefore));
        }
    }

    @Override
    public void callArrived(Task node, long clientId, long sequence) {
        arrivals.putIfAbsent(new CallId(clientId, sequence), new Moment(world.now(), node.lostNanos()));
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
        if (!(workers.getFirst().place().view() instanceof TableView.Leading leading) || node.leadership() == 0) {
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
                checkCommits(new MemoryEntry(entry), reign, life.task());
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

    private void checkCommits(MemoryEntry record, Reign reign, Task node) {
        while (record.next()) {
            Map.Entry<Long, Long> begun = reign.begun.lowerEntry(record.position());
            if (record.kind() == MemoryEntry.Kind.COMMIT && begun != null) {
                expectInTime(
                        new CallId(record.clientId(), record.sequence()),
                        new Moment(begun.getValue(), node.lostNanos()),
                        "began to run");
            }
        }
    }

    private void expectInTime(CallId call, Moment moment, String what) {
        Sent first = sent.get(call);
        if (first != null && moment.time - first.deadline > moment.lost + first.client.lostNanos() - first.lostBefore) {
            throw new AssertionError("dead call: " + call + " " + what + " " + (moment.time - first.deadline)
                    + " ns after its deadline");
        }
    }

    @Override
    public void died(Life life) {
        reigns.remove(life);
    }
}
