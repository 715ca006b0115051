package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.node.leader.EngineSettings;
import io.twinlog.node.sessions.HandedCall;
import io.twinlog.node.sessions.LoopRequests;
import io.twinlog.node.sessions.Worker;
import io.twinlog.node.sessions.WorkerGroup;
import io.twinlog.ports.Authenticator;
import io.twinlog.ports.Clock;
import io.twinlog.ports.HeapGauge;
import io.twinlog.ports.Lane;
import io.twinlog.ports.LifelineEnd;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.server.runtime.SystemClock;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.admission.HeapBudget;
import io.twinlog.transactions.admission.SessionBinding;
import io.twinlog.transactions.commit.Counters;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.diskrows.DiskReader;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.diskrows.FetchRequest;
import io.twinlog.transactions.diskrows.FetchResult;
import io.twinlog.transactions.state.ClientRecord;
import io.twinlog.transactions.state.MemoryState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The whole transport on a loopback port, with queues in place of a node. */
final class TestEndpoint implements PeerNetwork.Listener, LoopRequests, AutoCloseable {
    static final long EPOCH = 7;
    static final SeatPort.Guard OPEN = new SeatPort.Guard(null, Authenticator.OPEN, 100);

    final BlockingQueue<byte[]> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<String> events = new LinkedBlockingQueue<>();
    final List<Throwable> bugs = new CopyOnWriteArrayList<>();
    final Loop loop = new Loop("loop", bugs::add);
    final HeapBudget budget = new HeapBudget(new SystemClock(), EngineSettings.DEFAULT.pendingBytes());
    final int port;
    volatile String lockManager = "";
    /** Gets the calls that are handed to the loop. The tables are never fit to be read. */
    volatile BiConsumer<ClientConnection, Request.Call> onCall = (_, _) -> {};

    private final BlockingQueue<LifelineEnd> lifelineEnds = new LinkedBlockingQueue<>();
    final WorkerThreads workers = new WorkerThreads(loop, 2, bugs::add);
    private final DiskRows diskRows;
    private final TcpPeerNetwork peers;
    private final SeatPort seat;

    TestEndpoint() throws IOException {
        this(0, OPEN);
    }

    TestEndpoint(int wantedPort, SeatPort.Guard guard) throws IOException {
        this(wantedPort, guard, HeapGauge.NONE);
    }

    TestEndpoint(int wantedPort, SeatPort.Guard guard, HeapGauge heap) throws IOException {
        peers = new TcpPeerNetwork(loop, guard.tls(), PeerAdmission.OPEN);
        peers.deliverTo(this);
        Clock clock = new SystemClock();
        Safepoint safepoint = new Safepoint(workers, clock);
        diskRows = new DiskRows(safepoint, 1, 1 << 10, 1 << 10);
        WorkerGroup place = new WorkerGroup(clock, heap, workers, safepoint, budget, diskRows, new Counters());
        place.note(false, EPOCH, 0);
        workers.assignTo(IntStream.range(0, workers.workers())
                .mapToObj(number -> new Worker(number, place, this))
                .toList());
        seat = new SeatPort(loop, peers, workers, guard, () -> lockManager);
        workers.start(() -> {
            peers.flush();
            return TimeUnit.MILLISECONDS.toNanos(100);
        });
        port = seat.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), wantedPort))
                .getPort();
    }

    String address() {
        return "127.0.0.1:" + port;
    }

    void send(String address, Lane lane, byte[]... parts) {
        loop.execute(() -> peers.send(address, lane, parts));
    }

    /** Holds the loop until the semaphore is released. */
    void sendWhileBusy(String address, byte[] message, Semaphore work) {
        loop.execute(() -> {
            peers.sendWhileBusy(
                    List.of(address), message, TimeUnit.MILLISECONDS.toNanos(10), TimeUnit.MINUTES.toNanos(1));
            work.acquireUninterruptibly();
        });
    }

    /** The loop then does the work, which may be to wait for {@link #workers}. */
    void sendWhileComputing(String address, byte[] message, Runnable work) {
        loop.execute(() -> {
            peers.sendWhileComputing(
                    List.of(address), message, TimeUnit.MILLISECONDS.toNanos(20), TimeUnit.MINUTES.toNanos(1));
            work.run();
        });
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
    public void onRequest(ClientConnection connection, Request request) {
        if (request instanceof Request.Hello) {
            connection.send(new Reply.Welcome(Wire.HIGHEST_VERSION, 1, connection.principal(), List.of()));
        } else if (request instanceof Request.Attach attach) {
            SessionBinding binding =
                    new SessionBinding(attach.clientId(), new ClientRecord(1, connection.principal()), 0);
            connection.bind(binding, new Reply.Attached(attach.attempt(), 1, new Version(EPOCH, 1), 0));
        }
    }

    @Override
    public boolean onCall(ClientConnection connection, HandedCall call) {
        onCall.accept(connection, call.request());
        return false;
    }

    @Override
    public void fetch(List<FetchRequest> wanted, DiskReader.Asker asker, Consumer<List<FetchResult>> done) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void whenCurrent(MemoryState memory, Runnable action) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void onClosed(ClientConnection connection) {
        events.add("client closed");
    }

    @Override
    public void close() {
        seat.close();
        loop.close();
        workers.close();
        peers.close();
        diskRows.close();
        assertThat(bugs).isEmpty();
    }
}
