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
import io.twinlog.simulation.StoredIdentity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Nothing that an earlier release cannot read is sent, logged or stored at its feature level; and the level does not rise
 * past a seat. What each release reads is written out here, apart from the code that is checked.
 */
public final class NothingNewEarly implements SimulatedNode.Observer {
    private record Release(int lastMessageKind, int lastQuestion) {}

    private static final Map<Integer, Release> RELEASES =
            Map.of(FeatureLevel.RELEASE_0_3, new Release(14, 2), FeatureLevel.RELEASE_0_4, new Release(18, 3));

    // What both releases read.
    private static final int CONSENSUS = 0;
    private static final int LAST_CONSENSUS_KIND = 13;
    private static final int ENGINE_NOTE = 2;
    private static final int PULLED = 4;
    private static final int STRIPED_PULLED = 18;
    private static final int CHECKSUM_NOTE = 0xFF;
    private static final int LAST_COPY_FLAG = 1;
    private static final int LAST_RECORD_KIND = 6;
    private static final int LAST_HIDDEN_TABLE = 2;
    private static final int ENGINE_COMMAND = 0;
    private static final int LAST_DISK_ENTRY_KIND = 1;
    private static final int LAST_COMMAND_KIND = 2;
    private static final String ENGINE_KEYS = "hstboc";
    private static final byte[] ENTRIES_START = {1};
    private static final byte[] ENTRIES_END = {2};
    private static final byte[] BALLOT = {0, 'b'};

    private static final long FIRST_TERM_OF_ANY_ERA = 1_000_000_000_000L;

    private final SimulatedCluster cluster;
    private final Map<Life, Long> checkedUpTo = new HashMap<>();
    private final Map<Life, byte[]> lastCheckedOnDisk = new HashMap<>();
    /** When each node last got a message from the present process of each other one. */
    private final Map<Life, Map<String, Long>> heardAt = new HashMap<>();
    /** Noted when a node writes a new level to its disk, since a crash may put the rise off until its next start. */
    private final Map<SimulatedNode, List<SimulatedNode>> leftBehind = new HashMap<>();
    /** The highest that any node has reached. */
    private int level = FeatureLevel.LOWEST;

    public NothingNewEarly(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void started(Life life) {
        heardAt.values().forEach(senders -> senders.remove(life.machine().name()));
        Map<String, Long> senders = new HashMap<>();
        heardAt.put(life, senders);
        life.peers()
                .listen(new Tap(
                        life.node().peers(),
                        sender -> senders.put(sender, cluster.world().now())));
    }

    @Override
    public void passEnded(Life life) {
        Cluster node = life.node().cluster();
        if (Math.max(node.featureLevel(), StoredIdentity.of(life.machine()).level()) > level) {
            leftBehind.computeIfAbsent(life.machine(), _ -> seatsLeftBehindBy(life));
        } else {
            leftBehind.remove(life.machine());
        }
        if (node.featureLevel() > level) {
            level = node.featureLevel();
            List<SimulatedNode> excused = leftBehind.getOrDefault(life.machine(), List.of());
            for (Seat seat : node.seats()) {
                SimulatedNode machine = cluster.node(seat.name());
                expect(
                        excused.contains(machine) || highestLevel(machine) >= level,
                        "the level rose past " + seat.name());
            }
            leftBehind.clear();
        }
        if (RELEASES.containsKey(node.featureLevel())) {
            checkMemoryLog(life);
        }
        // A node that has just started has yet to read the level from its disk.
        if (RELEASES.containsKey(Math.min(level, highestLevel(life.machine())))) {
            checkDiskLog(life);
            life.machine()
                    .tableDisk()
                    .rows()
                    .subMap(new byte[] {StoreKeys.ENGINE}, new byte[] {StoreKeys.ROWS})
                    .keySet()
                    .forEach(key -> expect(ENGINE_KEYS.indexOf(key[1]) >= 0, "a new kind of key was stored"));
        }
    }

    @Override
    public void died(Life life) {
        checkedUpTo.remove(life);
        lastCheckedOnDisk.remove(life);
        heardAt.remove(life);
    }

    /** An era raises the level without the seats that were declared lost. */
    private List<SimulatedNode> seatsLeftBehindBy(Life life) {
        return cluster.nodes().stream()
                .filter(seat -> isSilentTo(life, seat) && cluster.wasDeclaredLost(seat) && isInAnEra(life))
                .toList();
    }

    /** No node can tell a seat that is stopped from one that has been started again out of its reach. */
    private boolean isSilentTo(Life life, SimulatedNode seat) {
        Long heard = heardAt.getOrDefault(life, Map.of()).get(seat.name());
        long silence = life.machine().settings().cluster().timing().silence().toNanos();
        return !seat.running() || heard == null || cluster.world().now() - heard > silence;
    }

    private static boolean isInAnEra(Life life) {
        byte[] ballot = life.machine().logDisk().rows().get(BALLOT);
        return ballot != null && new ByteSource(ballot).readVarLong() >= FIRST_TERM_OF_ANY_ERA;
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
        Release release = RELEASES.get(message.readByte());
        if (release == null) {
            return;
        }
        message.readLong();
        message.readString();
        int kind = message.readByte();
        expect(kind <= release.lastMessageKind(), "a message of kind " + kind + " was sent");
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
            expect(question <= release.lastQuestion() || question == CHECKSUM_NOTE, "a new kind of question was asked");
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

    private record Tap(PeerNetwork.Listener node, Consumer<String> heardFrom) implements PeerNetwork.Listener {
        @Override
        public void onMessage(byte[] message) {
            checkMessage(message);
            heardFrom.accept(new ByteSource(message, 1 + Long.BYTES, message.length - 1 - Long.BYTES).readString());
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
