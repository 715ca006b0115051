package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.port.Arrival;
import io.twinlog.core.port.ClientConnection;
import io.twinlog.core.port.Lane;
import io.twinlog.core.port.LifelineEnd;
import io.twinlog.core.port.PeerNetwork;
import io.twinlog.protocol.Request;
import io.twinlog.server.security.Authenticator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** The whole transport on a loopback port, with queues in place of a node. */
final class TestEndpoint implements PeerNetwork.Listener, ClientConnection.Listener, AutoCloseable {
    static final long EPOCH = 7;
    static final SeatPort.Guard OPEN = new SeatPort.Guard(null, Authenticator.OPEN, 100);

    final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    final List<Throwable> bugs = new CopyOnWriteArrayList<>();
    final Loop loop = new Loop(bugs::add);
    final int port;
    volatile BiConsumer<ClientConnection, Request> onRequest = (_, _) -> {};

    private final BlockingQueue<LifelineEnd> lifelineEnds = new LinkedBlockingQueue<>();
    private final IoThreads ioThreads = new IoThreads(2);
    private final TcpPeerNetwork peers;
    private final SeatPort seat;

    TestEndpoint() throws IOException {
        this(0, OPEN);
    }

    TestEndpoint(int wantedPort, SeatPort.Guard guard) throws IOException {
        peers = new TcpPeerNetwork(loop, guard.tls(), PeerAdmission.OPEN);
        peers.deliverTo(this);
        Clients clients = new Clients(loop, this);
        seat = new SeatPort(loop, peers, clients, guard);
        loop.start(() -> {
            clients.deliver();
            peers.flush();
            clients.flush(EPOCH);
            return clients.hasRequests() ? 0 : TimeUnit.MILLISECONDS.toNanos(100);
        });
        port = seat.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), wantedPort), ioThreads)
                .getPort();
    }

    String address() {
        return "127.0.0.1:" + port;
    }

    void send(String address, Lane lane, byte[]... parts) {
        loop.execute(() -> peers.send(address, lane, parts));
    }

    byte[] nextMessage() throws InterruptedException {
        byte[] message = messages.poll(20, TimeUnit.SECONDS);
        assertThat(message).as("the next message").isNotNull();
        return message;
    }

    /** Sends again and again, as Raft would, until the other side has a message. */
    void sendUntilHeard(String address, TestEndpoint other) throws InterruptedException {
        for (int attempt = 0; attempt < 400; attempt++) {
            send(address, Lane.CONTROL, new byte[] {1});
            if (other.messages.poll(50, TimeUnit.MILLISECONDS) != null) {
                return;
            }
        }
        throw new AssertionError("nothing arrived");
    }

    void watch(String address, long process) {
        loop.execute(() -> peers.watch(address, process));
    }

    LifelineEnd nextLifelineEnd() throws InterruptedException {
        LifelineEnd end = lifelineEnds.poll(20, TimeUnit.SECONDS);
        assertThat(end).as("the end of a lifeline").isNotNull();
        return end;
    }

    /** Watches a new endpoint and closes it. Nothing tells when a lifeline is open, so it waits longer until one was. */
    LifelineEnd watchEndOf(Callable<TestEndpoint> start) throws Exception {
        for (long millis = 100; ; millis *= 2) {
            try (TestEndpoint doomed = start.call()) {
                watch(doomed.address(), doomed.process());
                Thread.sleep(millis);
            }
            LifelineEnd end = nextLifelineEnd();
            if (end.direct() || millis > 5000) {
                return end;
            }
        }
    }

    @Override
    public long process() {
        return port;
    }

    @Override
    public void onLifelineEnded(long process, LifelineEnd end) {
        lifelineEnds.add(end);
    }

    void awaitEvent(String wanted) throws InterruptedException {
        for (String event = ""; !event.equals(wanted); ) {
            event = events.poll(20, TimeUnit.SECONDS);
            assertThat(event).as("an event on the way to " + wanted).isNotNull();
        }
    }

    @Override
    public void onMessage(byte[] message) {
        messages.add(message);
    }

    @Override
    public void onConnected(String address) {
        events.add("connected");
    }

    @Override
    public void onClosed(String address) {
        events.add("closed");
    }

    @Override
    public void onRefused(String address) {
        events.add("refused");
    }

    @Override
    public void onArrivals(ClientConnection connection, List<Arrival> arrivals) {
        List<Request> requests = arrivals.stream().map(Arrival::request).toList();
        requests.forEach(request -> onRequest.accept(connection, request));
    }

    @Override
    public void onClosed(ClientConnection connection) {
        events.add("client closed");
    }

    @Override
    public void close() {
        seat.close();
        loop.close();
        peers.close();
        ioThreads.close();
        assertThat(bugs).isEmpty();
    }
}
