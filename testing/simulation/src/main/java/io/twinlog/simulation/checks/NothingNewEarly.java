package io.twinlog.simulation.checks;

import io.twinlog.core.cluster.Seat;
import io.twinlog.core.cluster.roles.Cluster;
import io.twinlog.core.port.FeatureLevel;
import io.twinlog.core.port.LifelineEnd;
import io.twinlog.core.port.PeerNetwork;
import io.twinlog.core.port.StoreKeys;
import io.twinlog.core.state.MemoryEntry;
import io.twinlog.core.state.Writes;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Schema;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.SimulatedNode.Life;
import java.util.HashMap;
import java.util.Map;

/**
 * Nothing that release 0.3 cannot read reaches a node that stands for it, or is applied at feature level 2; and the level
 * does not rise past a seat. What that release reads is written out here, apart from the code that is checked.
 */
public final class NothingNewEarly implements SimulatedNode.Observer {
    private static final int LAST_MESSAGE_KIND = 14;
    private static final int CONSENSUS = 0;
    private static final int LAST_CONSENSUS_KIND = 13;
    private static final int ENGINE_NOTE = 2;
    private static final int LAST_QUESTION = 2;
    private static final int CHECKSUM_NOTE = 0xFF;
    private static final int LAST_RECORD_KIND = 6;
    private static final int LAST_HIDDEN_TABLE = 2;
    private static final String ENGINE_KEYS = "hstboc";

    private final SimulatedCluster cluster;
    private final Map<Life, Long> checkedUpTo = new HashMap<>();
    private boolean risen;

    public NothingNewEarly(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void started(Life life) {
        if (life.node().cluster().features().highest() == FeatureLevel.RELEASE_0_3) {
            life.peers().listen(new Tap(life.node().peers()));
        }
    }

    @Override
    public void passEnded(Life life) {
        Cluster node = life.node().cluster();
        if (node.featureLevel() == FeatureLevel.RELEASE_0_3) {
            checkEntries(life);
        } else if (!risen) {
            risen = true;
            for (Seat seat : node.seats()) {
                expect(
                        cluster.node(seat.name()).settings().cluster().highestLevel() >= node.featureLevel(),
                        "the level rose past " + seat.name());
            }
        }
    }

    @Override
    public void died(Life life) {
        checkedUpTo.remove(life);
    }

    private void checkEntries(Life life) {
        Cluster node = life.node().cluster();
        long checked = checkedUpTo.getOrDefault(life, 0L);
        long from = node.lastMemoryIndex() < checked ? 0 : checked;
        for (long index = from + 1; index <= node.lastMemoryIndex(); index++) {
            byte[] entry = node.memoryEntry(index);
            if (entry != null) {
                checkEntry(new MemoryEntry(entry));
                checkedUpTo.put(life, index);
            }
        }
        if (life.machine().settings().cluster().highestLevel() == FeatureLevel.RELEASE_0_3) {
            life.machine()
                    .tableDisk()
                    .rows()
                    .subMap(new byte[] {StoreKeys.ENGINE}, new byte[] {StoreKeys.ROWS})
                    .keySet()
                    .forEach(key -> expect(ENGINE_KEYS.indexOf(key[1]) >= 0, "a new kind of key was stored"));
        }
    }

    private static void checkEntry(MemoryEntry record) {
        while (record.next()) {
            expect(record.kind().ordinal() <= LAST_RECORD_KIND, "a record of kind " + record.kind() + " was logged");
            for (Writes writes = record.writes(); writes.next(); ) {
                expect(
                        writes.tableId() <= LAST_HIDDEN_TABLE || writes.tableId() >= Schema.FIRST_TABLE_ID,
                        "a new hidden table was written");
            }
        }
    }

    /** A message of a higher level is turned away whole, whatever it holds. */
    private static void checkMessage(ByteSource message) {
        if (message.readByte() != FeatureLevel.RELEASE_0_3) {
            return;
        }
        message.readLong();
        message.readString();
        int kind = message.readByte();
        expect(kind <= LAST_MESSAGE_KIND, "a message of kind " + kind + " was sent");
        if (kind == CONSENSUS) {
            message.readVarLong();
            message.skip(2 * Long.BYTES);
            message.readVarLong();
            expect(message.readByte() <= LAST_CONSENSUS_KIND, "a new kind of Raft message was sent");
        } else if (kind == ENGINE_NOTE) {
            message.readString();
            message.readVarLong();
            message.readVarLong();
            int question = message.readByte();
            expect(question <= LAST_QUESTION || question == CHECKSUM_NOTE, "a new kind of question was asked");
        }
    }

    private static void expect(boolean holds, String otherwise) {
        if (!holds) {
            throw new AssertionError("feature level: " + otherwise + " too early");
        }
    }

    private record Tap(PeerNetwork.Listener node) implements PeerNetwork.Listener {
        @Override
        public void onMessage(byte[] message) {
            checkMessage(new ByteSource(message));
            node.onMessage(message);
        }

        @Override
        public long process() {
            return node.process();
        }

        @Override
        public void onConnected(String address) {
            node.onConnected(address);
        }

        @Override
        public void onClosed(String address) {
            node.onClosed(address);
        }

        @Override
        public void onRefused(String address) {
            node.onRefused(address);
        }

        @Override
        public void onLifelineEnded(long process, LifelineEnd end) {
            node.onLifelineEnded(process, end);
        }
    }
}
