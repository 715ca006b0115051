package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.twinlog.ports.Lane;
import io.twinlog.protocol.ByteSink;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TcpPeerNetworkTest {
    @AutoClose
    private final TestEndpoint sender;

    @AutoClose
    private final TestEndpoint receiver;

    TcpPeerNetworkTest() throws IOException {
        sender = new TestEndpoint();
        receiver = new TestEndpoint();
    }

    @ParameterizedTest
    @EnumSource
    void messagesArriveWholeAndInOrderAtEveryPeer(Lane lane) throws Exception {
        Random random = new Random(lane.ordinal());
        try (TestEndpoint second = new TestEndpoint()) {
            List<byte[]> sent = new ArrayList<>();
            for (int i = 0; i < 100; i++) {
                byte[][] parts = new byte[1 + random.nextInt(4)][];
                ByteSink joined = new ByteSink();
                for (int part = 0; part < parts.length; part++) {
                    parts[part] = new byte[i == 99 ? 5 << 20 : 1 + random.nextInt(4000)];
                    random.nextBytes(parts[part]);
                    joined.writeRaw(parts[part]);
                }
                sent.add(joined.toByteArray());
                sender.send(receiver.address(), lane, parts);
                sender.send(second.address(), lane, parts);
            }
            for (byte[] message : sent) {
                assertThat(receiver.nextMessage()).isEqualTo(message);
                assertThat(second.nextMessage()).isEqualTo(message);
            }
        }
    }

    @Test
    void aPeersEndIsReportedUnaskedAndItsSuccessorIsReached() throws Exception {
        int port;
        try (TestEndpoint doomed = new TestEndpoint()) {
            port = doomed.port;
            sender.sendUntilHeard(doomed.address(), doomed);
        }
        sender.awaitEvent("closed");
        sender.awaitEvent("refused");
        try (TestEndpoint successor = new TestEndpoint(port, TestEndpoint.OPEN)) {
            sender.sendUntilHeard(successor.address(), successor);
        }
    }

    @Test
    void aDyingPeerThatAcceptsOnceMoreIsStillFoundGone() throws Exception {
        Socket last;
        try (ServerSocket dying = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            sender.send("127.0.0.1:" + dying.getLocalPort(), Lane.CONTROL, new byte[] {1});
            try (Socket first = dying.accept()) {
                first.getOutputStream().write(PeerHello.VERSION);
                DataInputStream in = new DataInputStream(first.getInputStream());
                assertThat(in.readInt()).isEqualTo(PeerHello.MAGIC);
                in.skipNBytes(in.readInt());
                assertThat(in.readNBytes(in.readInt())).containsExactly(1);
            }
            last = dying.accept();
        }
        last.close();
        sender.awaitEvent("refused");
    }

    @Test
    void aProcessIsHeardWhileItsLoopIsBusy() throws Exception {
        sender.send(receiver.address(), Lane.DISK_LOG, new byte[] {1});
        assertThat(receiver.nextMessage()).containsExactly(1);
        Semaphore work = new Semaphore(0);

        sender.sendWhileBusy(receiver.address(), new byte[] {2, 3}, work);

        try {
            for (int pulse = 0; pulse < 3; pulse++) {
                assertThat(receiver.nextMessage()).containsExactly(2, 3);
            }
        } finally {
            work.release();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoopIsSpokenForWhileItComputesOrWaitsForAWorkerThatDoes(boolean onAWorker) throws Exception {
        sender.send(receiver.address(), Lane.DISK_LOG, new byte[] {1});
        assertThat(receiver.nextMessage()).containsExactly(1);
        AtomicBoolean goesOn = new AtomicBoolean(true);
        if (onAWorker) {
            sender.workers.help(0, _ -> {
                while (goesOn.get()) {
                    Thread.onSpinWait();
                }
                return false;
            });
        }

        sender.sendWhileComputing(receiver.address(), new byte[] {2, 3}, () -> {
            for (int times = 0; goesOn.get(); times++) {
                sender.workers.awaitWorkers(onAWorker ? times : 0);
            }
        });

        try {
            for (int pulse = 0; pulse < 5; pulse++) {
                assertThat(receiver.nextMessage()).containsExactly(2, 3);
            }
        } finally {
            goesOn.set(false);
        }
    }

    @Test
    void oneThatIsBlockedIsNot() throws Exception {
        sender.send(receiver.address(), Lane.DISK_LOG, new byte[] {1});
        assertThat(receiver.nextMessage()).containsExactly(1);
        Semaphore began = new Semaphore(0);
        Semaphore blocked = new Semaphore(0);

        sender.sendWhileComputing(receiver.address(), new byte[] {2, 3}, () -> {
            began.release();
            blocked.acquireUninterruptibly();
        });

        try {
            began.acquire();
            TimeUnit.MILLISECONDS.sleep(500);
            // Loading classes for the order may have earned one in each of the two pauses that it touched.
            assertThat(receiver.messages).hasSizeLessThanOrEqualTo(2);
        } finally {
            blocked.release();
        }
    }

    @Test
    void aQuietConnectionIsKept() throws Exception {
        sender.sendUntilHeard(receiver.address(), receiver);
        sender.events.clear();
        for (int pauseMillis : new int[] {100, 420, 1500, 10, 1500}) {
            sender.sendUntilHeard(receiver.address(), receiver);
            TimeUnit.MILLISECONDS.sleep(pauseMillis);
        }
        assertThat(sender.events).isEmpty();
    }

    @Test
    void aSilentConnectionIsReplacedAndNotCalledClosed() throws Exception {
        try (ServerSocket silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            String address = "127.0.0.1:" + silent.getLocalPort();
            sender.send(address, Lane.CONTROL, new byte[] {1});
            try (Socket first = silent.accept()) {
                first.getOutputStream().write(PeerHello.VERSION);
                TimeUnit.SECONDS.sleep(1);
                sender.send(address, Lane.CONTROL, new byte[] {1});
                try (Socket second = silent.accept()) {
                    assertThat(second.getInputStream().read()).isEqualTo(0xFF);
                    assertThat(sender.events).containsOnly("connected");
                }
            }
        }
    }

    /** A busy machine can only add to the time, so the quickest of several counts. {@link StalledConnectionTest} has a fake clock. */
    @Test
    void aStalledConnectionIsGivenUpWithinASecond() throws Exception {
        Duration life = lifeOfAStalledConnection();
        for (int tries = 1; tries < 10 && life.toSeconds() > 0; tries++) {
            life = lifeOfAStalledConnection();
        }
        assertThat(life).as("the life of a stalled connection").isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void aPeerWhoseAnswersTakeOverASecondIsReached() throws Exception {
        try (ServerSocket distant = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            int helloBytes = new PeerHello(Lane.CONTROL, 1, PeerAdmission.OPEN.pass(false)).encode().length;
            boolean reached = false;
            for (int attempt = 0; attempt < 8 && !reached; attempt++) {
                sender.send("127.0.0.1:" + distant.getLocalPort(), Lane.CONTROL, new byte[] {1});
                try (Socket connection = distant.accept()) {
                    TimeUnit.MILLISECONDS.sleep(1200);
                    sender.send("127.0.0.1:" + distant.getLocalPort(), Lane.CONTROL, new byte[] {1});
                    connection.getOutputStream().write(PeerHello.VERSION);
                    reached = connection.getInputStream().readNBytes(helloBytes + 1).length > helloBytes;
                } catch (SocketException givenUp) {
                    reached = false;
                }
            }
            assertThat(reached).as("a message has followed the hello").isTrue();
        }
    }

    private Duration lifeOfAStalledConnection() throws Exception {
        try (ServerSocket stalled = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            String address = "127.0.0.1:" + stalled.getLocalPort();
            sender.send(address, Lane.CONTROL, new byte[] {1});
            try (Socket connection = stalled.accept()) {
                connection.getOutputStream().write(PeerHello.VERSION);
                DataInputStream in = new DataInputStream(connection.getInputStream());
                // The first message comes only once the answer to the hello has been read.
                PeerHello hello = new PeerHello(Lane.CONTROL, 1, PeerAdmission.OPEN.pass(false));
                in.skipNBytes(hello.encode().length + Integer.BYTES + 1);
                TimeUnit.NANOSECONDS.sleep(IncomingPeer.RECEIPT_GAP_NANOS * 5 / 4);
                long sentAt = System.nanoTime();
                sender.send(address, Lane.CONTROL, new byte[] {1});
                assertThatIOException().isThrownBy(in::readLong);
                return Duration.ofNanos(System.nanoTime() - sentAt);
            }
        }
    }

    @Test
    void aFullLaneDropsAndHoldsUpNoOther() throws Exception {
        sender.sendUntilHeard(receiver.address(), receiver);
        Semaphore frozen = new Semaphore(0);
        receiver.loop.execute(frozen::acquireUninterruptibly);
        byte[] large = new byte[1 << 20];
        for (int i = 0; i < 500; i++) {
            sender.send(receiver.address(), Lane.BULK, large);
        }
        sender.send(receiver.address(), Lane.DISK_LOG, new byte[] {2, 2});
        CountDownLatch queued = new CountDownLatch(1);
        sender.loop.execute(queued::countDown);
        queued.await();
        frozen.release();

        List<Integer> sizes = new ArrayList<>();
        for (byte[] message; (message = receiver.messages.poll(1, TimeUnit.SECONDS)) != null; ) {
            sizes.add(message.length);
        }
        assertThat(sizes).contains(2).hasSizeLessThan(60);
    }

    @Test
    void aNodeOfAnotherVersionIsTurnedAway() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), receiver.port)) {
            socket.getOutputStream()
                    .write(new PeerHello(2, 3, Lane.CONTROL, 1, PeerAdmission.OPEN.pass(false)).encode());
            assertThat(socket.getInputStream().readAllBytes()).containsExactly(0);
        }
    }

    @Test
    void aBugOnTheLoopIsReportedAndStopsTheNode() throws Exception {
        sender.loop.execute(() -> {
            throw new IllegalStateException("bug");
        });
        sender.send(receiver.address(), Lane.CONTROL, new byte[] {1});
        assertThat(receiver.messages.poll(500, TimeUnit.MILLISECONDS)).isNull();
        assertThat(sender.bugs).hasSize(1);
        sender.bugs.clear();
    }
}
