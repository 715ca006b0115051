package io.twinlog.simulation.checks;

import io.twinlog.cluster.Seat;
import io.twinlog.cluster.roles.Cluster;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.LifelineEnd;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Schema;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.SimulatedNode.Life;
import io.twinlog.transactions.state.MemoryEntry;
import io.twinlog.transactions.state.Writes;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Nothing that the last release cannot read is sent, logged or stored at its feature level; and the level does not rise
 * past a seat. What that release reads is written out here, apart from the code that is checked.
 */
public final class NothingNewEarly implements SimulatedNode.Observer {
    private static final int OLD_LEVEL = FeatureLevel.LOWEST_LIVE;
    private static final int LAST_MESSAGE_KIND = 19;
    private static final int LAST_QUESTION = 5;
    private static final int CONSENSUS = 0;
    private static final int LAST_CONSENSUS_KIND = 13;
    private static final int ENGINE_NOTE = 2;
    private static final int PULLED = 4;
    private static final int STRIPED_PULLED = 18;
    private static final int CHECKSUM_NOTE = 0xFF;
    private static final int LAST_COPY_FLAG = 3;
    private static final int LAST_RECORD_KIND = 6;
    private static final int LAST_HIDDEN_TABLE = 3;
    private static final int ENGINE_COMMAND = 0;
    private static final int LAST_DISK_ENTRY_KIND = 2;
    private static final int LAST_COMMAND_KIND = 7;
    private static final String ENGINE_KEYS = "hstbocwpl";
    private static final byte[] ENTRIES_START = {1};
    private static final byte[] ENTRIES_END = {2};

    private final SimulatedCluster cluster;
    private final Map<Life, Long> checkedUpTo = new HashMap<>();
    private final Map<Life, byte[]> lastCheckedOnDisk = new HashMap<>();
    /** The highest that any node has reached. */
    private int level = FeatureLevel.LOWEST;

    public NothingNewEarly(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void started(Life life) {
        life.peers().listen(new Tap(life.node().peers()));
    }

    @Override
    public void passEnded(Life life) {
        Cluster node = life.node().cluster();
        if (node.featureLevel() > level) {
            level = node.featureLevel();
            for (Seat seat : node.seats()) {
                expect(highestLevel(cluster.node(seat.name())) >= level, "the level rose past " + seat.name());
            }
        }
        if (node.featureLevel() <= OLD_LEVEL) {
            checkMemoryLog(life);
        }
        // A node that has just started has yet to read the level from its disk.
        if (Math.min(level, highestLevel(life.machine())) <= OLD_LEVEL) {
            checkDiskLog(life);
            expect(!life.node().disk().schema().identities().isMigrated(), "the schema was migrated");
            life.machine()
                    .tableDisk()
                    .rows()
                    .subMap(new byte[] {StoreKeys.ENGINE}, new byte[] {StoreKeys.ROWS})
                    .keySet()
                    .forEach(NothingNewEarly::checkStored);
        }
    }

    private static void checkStored(byte[] key) {
        expect(ENGINE_KEYS.indexOf(key[1]) >= 0, "a new kind of key was stored");
    }

    @Override
    public void died(Life life) {
        checkedUpTo.remove(life);
        lastCheckedOnDisk.remove(life);
    }

    private static int highestLevel(SimulatedNode machine) {
        return machine.settings().cluster().highestLevel();
    }

    private void checkMemoryLog(Life life) {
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

    private void checkDiskLog(Life life) {
        byte[] checked = lastCheckedOnDisk.getOrDefault(life, ENTRIES_START);
        life.machine()
                .logDisk()
                .rows()
                .subMap(checked, false, ENTRIES_END, false)
                .forEach((key, value) -> {
                    lastCheckedOnDisk.put(life, key);
                    byte[] payload = readPayload(new ByteSource(value));
                    if (payload != null) {
                        checkDiskEntry(new ByteSource(payload));
                    }
                });
    }

    private static void checkDiskEntry(ByteSource entry) {
        int kind = entry.readByte();
        expect(kind <= LAST_DISK_ENTRY_KIND, "a disk entry of kind " + kind + " was logged");
        if (kind == ENGINE_COMMAND && entry.readByte() != CHECKSUM_NOTE) {
            entry.readVarLong();
            expect(entry.readByte() <= LAST_COMMAND_KIND, "a new kind of disk command was logged");
        }
    }

    /** A node turns a message of a level above its own away whole, whatever it holds. */
    private static void checkMessage(byte[] bytes) {
        ByteSource message = new ByteSource(bytes);
        if (message.readByte() > OLD_LEVEL) {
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
        } else if (kind == PULLED || kind == STRIPED_PULLED) {
            checkPulled(message, kind == STRIPED_PULLED);
        }
    }

    private static void checkPulled(ByteSource message, boolean striped) {
        message.readVarLong();
        message.readLong();
        message.readOptionalBytes();
        message.skip(striped ? 2 : 0);
        skipTwoNumbers(message);
        message.readString();
        message.readList(ByteSource::readString);
        for (int entries = message.readVarInt(); entries > 0; entries--) {
            readPayload(message);
        }
        if (message.readBoolean()) {
            skipTwoNumbers(message);
            skipConfiguration(message);
            message.readVarInt();
            expect(message.readByte() <= LAST_COPY_FLAG, "a new form of a copy's part was sent");
        }
    }

    private static byte @Nullable [] readPayload(ByteSource entry) {
        skipTwoNumbers(entry);
        if (entry.readBoolean()) {
            skipConfiguration(entry);
        }
        return entry.readOptionalBytes();
    }

    private static void skipTwoNumbers(ByteSource in) {
        in.readVarLong();
        in.readVarLong();
    }

    private static void skipConfiguration(ByteSource in) {
        for (int list = 0; list < 2; list++) {
            in.readList(member -> Map.entry(member.readString(), member.readLong()));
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
            checkMessage(message);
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
