package io.twinlog.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.twinlog.bench.claim.Claim;
import io.twinlog.bench.claim.ClaimStore;
import io.twinlog.bench.load.Names;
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

/** The client of the peers that are libraries, which take {@link ClaimOperation}s on a port of their own. */
final class FramedClaims implements ClaimStore {
    private static final int USERS_PER_REQUEST = 256;

    private final Servers servers;
    private final List<Integer> ports;
    private final List<Batcher> brokers;

    /** The brokers are spread over the ports. */
    FramedClaims(Servers servers, List<Integer> ports, int brokerCount, int connectionsPerBroker, int batch) {
        this.servers = servers;
        this.ports = ports;
        brokers = IntStream.range(0, brokerCount)
                .mapToObj(broker ->
                        new Batcher(connectionsPerBroker, batch, () -> new Link(ports.get(broker % ports.size()))))
                .toList();
    }

    /** The one before it is for the node's peers. */
    static int port(int firstPort, int node) {
        return firstPort + 2 * node + 1;
    }

    static boolean answers(int port) {
        try {
            return usersAt(port) >= 0;
        } catch (UncheckedIOException notListeningOrNotLeading) {
            return false;
        }
    }

    private static long usersAt(int port) {
        try (Link link = new Link(port)) {
            return link.ask(ClaimOperation.COUNT_USERS.request()).readVarLong();
        }
    }

    @Override
    public void loadUsers(int count, IntFunction<byte[]> profile) {
        try (Link link = new Link(ports.getFirst())) {
            for (int first = 0; first < count; first += USERS_PER_REQUEST) {
                ByteSink request = ClaimOperation.PUT_USERS.request();
                IntStream.range(first, Math.min(count, first + USERS_PER_REQUEST))
                        .forEach(user -> request.writeString(Names.name(user)).writeBytes(profile.apply(user)));
                link.ask(request);
            }
        }
        servers.await(() -> ports.stream().allMatch(port -> usersAt(port) == count));
    }

    @Override
    public void send(Claim claim) {
        brokers.get(claim.broker()).send(claim);
    }

    @Override
    public long scanClients(BiConsumer<String, byte[]> each) {
        list(ClaimOperation.LIST_CLIENTS, (key, value) -> each.accept(new String(key, ISO_8859_1), value));
        return Peer.EPOCH;
    }

    @Override
    public void scanConnections(long epoch, BiConsumer<byte[], String> each) {
        list(ClaimOperation.LIST_CONNECTIONS, (key, value) -> each.accept(key, new String(value, ISO_8859_1)));
    }

    private void list(ClaimOperation operation, BiConsumer<byte[], byte[]> each) {
        try (Link link = new Link(ports.getFirst())) {
            for (ByteSource rows = link.ask(operation.request()); rows.hasRemaining(); ) {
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
            ByteSink request = ClaimOperation.CLAIM.request();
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
