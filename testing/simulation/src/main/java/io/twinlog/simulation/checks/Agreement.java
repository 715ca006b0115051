package io.twinlog.simulation.checks;

import io.twinlog.node.replica.EngineStatus;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.SimulatedNode.Life;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.TableRef;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** All nodes apply the same memory log, and come to rest with the same tables and with nothing left over. */
public final class Agreement implements SimulatedNode.Observer {
    private final Map<Version, byte[]> entries = new HashMap<>();
    private final Map<Life, Version> compared = new HashMap<>();

    @Override
    public void started(Life life) {}

    @Override
    public void passEnded(Life life) {
        long epoch = life.node().engine().epoch();
        Version before = compared.getOrDefault(life, Version.ZERO);
        long last = life.node().cluster().lastMemoryIndex();
        long lowest = before.epoch() == epoch ? before.position() : 0;
        boolean found = false;
        for (long index = last; index > lowest; index--) {
            byte[] entry = life.node().cluster().memoryEntry(index);
            if (entry != null) {
                Version place = new Version(epoch, index);
                if (!found) {
                    found = true;
                    compared.put(life, place);
                }
                if (!Arrays.equals(entry, entries.computeIfAbsent(place, _ -> entry))) {
                    throw new AssertionError(
                            "logs differ: " + life.machine() + " applied another memory entry at " + place);
                }
            }
        }
    }

    @Override
    public void died(Life life) {
        compared.remove(life);
    }

    /** For a healed cluster whose clients have stopped. */
    public static void checkAtRest(SimulatedCluster cluster, List<SimulatedNode> nodes) {
        List<SimulatedNode> seated =
                nodes.stream().filter(node -> !node.isReplica()).toList();
        cluster.await("no lock is held and nothing waits", () -> nodes.stream().allMatch(Agreement::idle));
        cluster.await("every index is built", () -> nodes.stream().noneMatch(Agreement::building));
        cluster.await("all nodes have the same memory tables", () -> same(nodes, Agreement::memoryRows));
        cluster.await("all nodes have the same disk tables", () -> same(seated, Agreement::diskRows));
    }

    private static boolean idle(SimulatedNode node) {
        EngineStatus status = node.node().engine().status();
        return status.locks() == 0 && status.waiting() == 0;
    }

    private static boolean building(SimulatedNode node) {
        return node.node().engine().memory().schema().tables().stream()
                .flatMap(table -> table.indexes().stream())
                .anyMatch(index -> index.state() == Index.State.BUILDING);
    }

    private static boolean same(List<SimulatedNode> nodes, Function<SimulatedNode, byte[]> rows) {
        byte[] first = rows.apply(nodes.getFirst());
        return nodes.stream().skip(1).allMatch(node -> Arrays.equals(first, rows.apply(node)));
    }

    private static byte[] memoryRows(SimulatedNode node) {
        MemoryState memory = node.node().engine().memory();
        ByteSink all = new ByteSink().writeVarLong(memory.epoch()).writeVarLong(memory.position());
        memory.schema().write(all);
        for (TableRef table : TableRef.allOf(memory.schema())) {
            if (!table.onDisk()) {
                memory.tables().table(table.id()).scan(new byte[0], null, null, (row, keyLength, valueLength) -> {
                    all.writeVarLong(table.id()).writeBytes(row, 0, keyLength + valueLength);
                    return true;
                });
            }
        }
        return all.toByteArray();
    }

    private static byte[] diskRows(SimulatedNode node) {
        ByteSink all = new ByteSink();
        node.tableDisk()
                .rows()
                .tailMap(new byte[] {StoreKeys.ENGINE})
                .forEach((key, value) -> all.writeBytes(key).writeBytes(value));
        return all.toByteArray();
    }
}
