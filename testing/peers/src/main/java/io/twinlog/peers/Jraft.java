package io.twinlog.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.twinlog.bench.claim.Claim;
import io.twinlog.bench.claim.ClaimStore;
import io.twinlog.bench.load.Names;
import io.twinlog.launcher.FreePorts;
import io.twinlog.launcher.Jvm;
import io.twinlog.peers.JraftTables.Operation;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The client of {@link JraftServer}: SOFAJRaft with its log in memory, and up to 256 claims in an entry. */
final class Jraft implements ClaimStore {
    private static final int BATCH = 256;
    private static final int CONNECTIONS_PER_BROKER = 4;
    private static final long HEAP_BYTES_PER_DEVICE = 2 << 10;

    private final int leaderPort;
    private final List<Batcher> brokers;

    Jraft(Servers servers, int nodes, int brokerCount, int devices) {
        int firstPort = FreePorts.find(2 * nodes);
        for (int node = 0; node < nodes; node++) {
            List<String> arguments = Stream.of(firstPort, nodes, node, servers.folderOf(node))
                    .map(String::valueOf)
                    .toList();
            servers.start(node, Jvm.process(List.of(), jvmFlags(devices), JraftServer.class.getName(), arguments));
        }
        List<Integer> leader = new ArrayList<>();
        servers.await(() -> IntStream.range(0, nodes)
                .map(node -> JraftServer.clientPort(firstPort, node))
                .filter(Jraft::leads)
                .anyMatch(leader::add));
        leaderPort = leader.getFirst();
        brokers = Stream.generate(() -> new Batcher(CONNECTIONS_PER_BROKER, BATCH, () -> new Link(leaderPort)))
                .limit(brokerCount)
                .toList();
    }

    /** Its rows and log are on the heap, so it gets far more memory than a Twinlog node, all touched before it is timed. */
    private static List<String> jvmFlags(int devices) {
        long megabytes = 1024 + ((devices * HEAP_BYTES_PER_DEVICE) >> 20);
        return List.of(
                "-Xms" + megabytes + "m",
                "-Xmx" + megabytes + "m",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseG1GC",
                "-XX:+UseTransparentHugePages",
                "-XX:ParallelGCThreads=4");
    }

    private static boolean leads(int port) {
        try (Link link = new Link(port)) {
            link.ask(request(Operation.PUT_USERS));
            return true;
        } catch (UncheckedIOException notListeningOrNotLeading) {
            return false;
        }
    }

    private static ByteSink request(Operation operation) {
        return new ByteSink().writeByte(operation.ordinal());
    }

    @Override
    public void loadUsers(int count, IntFunction<byte[]> profile) {
        try (Link link = new Link(leaderPort)) {
            for (int first = 0; first < count; first += BATCH) {
                ByteSink request = request(Operation.PUT_USERS);
                IntStream.range(first, Math.min(count, first + BATCH))
                        .forEach(user -> request.writeString(Names.name(user)).writeBytes(profile.apply(user)));
                link.ask(request);
            }
        }
    }

    @Override
    public void send(Claim claim) {
        brokers.get(claim.broker()).send(claim);
    }

    @Override
    public long scanClients(BiConsumer<String, byte[]> each) {
        list(Operation.LIST_CLIENTS, (key, value) -> each.accept(new String(key, ISO_8859_1), value));
        return Peer.EPOCH;
    }

    @Override
    public void scanConnections(long epoch, BiConsumer<byte[], String> each) {
        list(Operation.LIST_CONNECTIONS, (key, value) -> each.accept(key, new String(value, ISO_8859_1)));
    }

    private void list(Operation operation, BiConsumer<byte[], byte[]> each) {
        try (Link link = new Link(leaderPort)) {
            for (ByteSource rows = link.ask(request(operation)); rows.hasRemaining(); ) {
                each.accept(rows.readBytes(), rows.readBytes());
            }
        }
    }

    @Override
    public void close() {
        brokers.forEach(Batcher::close);
    }

    private static final class Link implements Batcher.Link {
        private final FramedSocket socket;

        Link(int port) {
            try {
                socket = new FramedSocket(new Socket(InetAddress.getLoopbackAddress(), port));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        ByteSource ask(ByteSink request) {
            try {
                socket.write(request.toByteArray());
                ByteSource reply = new ByteSource(socket.read());
                if (!reply.hasRemaining()) {
                    throw new IOException("the node does not lead");
                }
                reply.skip(1);
                return reply;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public List<Batcher.Reply> exchange(List<Claim> batch) {
            ByteSink request = request(Operation.CLAIM);
            for (Claim claim : batch) {
                request.writeString(claim.userName()).writeString(claim.clientId());
                request.writeBytes(claim.record()).writeBytes(claim.connectionId());
            }
            List<Batcher.Reply> replies = new ArrayList<>(batch.size());
            for (ByteSource in = ask(request); replies.size() < batch.size(); ) {
                long position = in.readVarLong();
                byte[] old = in.readBytes();
                replies.add(new Batcher.Reply(position, old.length == 0 ? null : old));
            }
            return replies;
        }

        @Override
        public void close() {
            socket.close();
        }
    }
}
