package io.twinlog.server.transport;

import static io.twinlog.server.transport.RawClient.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twinlog.core.port.Arrival;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Version;
import io.twinlog.server.security.Authenticator;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientsTest {
    @AutoClose
    private final TestEndpoint node;

    private final AtomicInteger answered = new AtomicInteger();
    private volatile byte[] result = new byte[0];

    ClientsTest() throws IOException {
        node = new TestEndpoint();
        node.onRequest = (client, request) -> {
            if (request instanceof Request.Call call) {
                answered.incrementAndGet();
                client.send(new Reply.Done(call.sequence(), 1, 1, result));
            }
        };
    }

    /** A call that is sent again is never refused for load, so tests that count answers do not depend on speed. */
    private static Request.Call resent(Request.Call call) {
        return new Request.Call(call.sequence(), 1000, 0, new Request.FirstSent(Version.ZERO, 0), call.command());
    }

    private static List<Request.Call> resentCalls(int count, int bytes) {
        return LongStream.rangeClosed(1, count)
                .mapToObj(sequence -> resent(run(sequence, bytes)))
                .toList();
    }

    private static void sendInBackground(RawClient client, List<Request.Call> calls) {
        sendInBackground(client, RawClient.encode(calls));
    }

    private static void sendInBackground(RawClient client, byte[] frames) {
        Thread.startVirtualThread(() -> {
            try {
                client.socket.getOutputStream().write(frames);
            } catch (IOException e) {
                throw new AssertionError(e);
            }
        });
    }

    private static void assertAnsweredInOrder(RawClient client, int count) throws IOException {
        for (long sequence = 1; sequence <= count; sequence++) {
            assertThat(((Reply.Done) client.next()).sequence()).isEqualTo(sequence);
        }
    }

    private Semaphore freezeLoop() {
        Semaphore entered = new Semaphore(0);
        Semaphore thaw = new Semaphore(0);
        node.loop.execute(() -> {
            entered.release();
            thaw.acquireUninterruptibly();
        });
        entered.acquireUninterruptibly();
        return thaw;
    }

    @Test
    void farMoreThanIsReadAheadArrivesInOrder() throws Exception {
        try (RawClient client = new RawClient(node.port).hello("")) {
            sendInBackground(client, resentCalls(100_000, 100));
            assertAnsweredInOrder(client, 100_000);
        }
        node.awaitEvent("client closed");
    }

    @Test
    void eachOfACrowdWhoseCallsCrossTogetherGetsItsOwnAnswers() throws Exception {
        List<RawClient> crowd = new ArrayList<>();
        for (int i = 0; i < 80; i++) {
            crowd.add(new RawClient(node.port).hello(""));
        }
        Semaphore thaw = freezeLoop();
        for (int round = 0; round < 3; round++) {
            for (int i = 0; i < crowd.size(); i++) {
                crowd.get(i).send(List.of(resent(run(1 + 10L * i + round, 1))));
            }
        }
        thaw.release();
        for (int i = 0; i < crowd.size(); i++) {
            try (RawClient client = crowd.get(i)) {
                for (int round = 0; round < 3; round++) {
                    assertThat(((Reply.Done) client.next()).sequence()).isEqualTo(1 + 10L * i + round);
                }
            }
        }
    }

    @Test
    void theSmallestFramesCountForTheHeapThatTheyTake() throws Exception {
        int frames = 100_000;
        int heapBytesOfEach = 200;
        AtomicInteger decoded = new AtomicInteger();
        node.onRequest = (client, request) -> {
            if (request instanceof Request.Hello) {
                client.prebuildWith(requests -> {
                    decoded.incrementAndGet();
                    return Arrival.plain(requests);
                });
            }
            client.send(new Reply.Pong(1, 1));
        };
        ByteSink pings = new ByteSink();
        byte[] ping = RawClient.encode(List.of(new Request.Ping()));
        IntStream.range(0, frames).forEach(_ -> pings.writeRaw(ping));
        try (RawClient client = new RawClient(node.port).hello("")) {
            assertThat(client.next()).isInstanceOf(Reply.Pong.class);
            Semaphore thaw = freezeLoop();
            sendInBackground(client, pings.toByteArray());
            TimeUnit.SECONDS.sleep(1);
            long waiting = decoded.get();
            thaw.release();

            assertThat(waiting * heapBytesOfEach).isLessThan(Backlog.FULL_BYTES);
            for (int i = 0; i < frames; i++) {
                assertThat(client.next()).isInstanceOf(Reply.Pong.class);
            }
        }
    }

    @Test
    void aClientThatReadsEachAnswerIsNeverTakenForCongested() throws Exception {
        result = new byte[100 << 10];
        try (RawClient client = new RawClient(node.port).hello("")) {
            for (long sequence = 1; sequence <= 100; sequence++) {
                client.send(List.of(resent(run(sequence, 1))));
                assertThat(((Reply.Done) client.next()).sequence()).isEqualTo(sequence);
            }
        }
    }

    @Test
    void theLargestRequestsOfSeveralClientsTakeTurnsForMemory() throws Exception {
        List<Request.Call> calls = resentCalls(2, Limits.REQUEST_BYTES - 100);
        List<RawClient> clients = new CopyOnWriteArrayList<>();
        for (int i = 0; i < 5; i++) {
            clients.add(new RawClient(node.port).hello(""));
            sendInBackground(clients.getLast(), calls);
        }
        for (RawClient client : clients) {
            assertAnsweredInOrder(client, 2);
            client.close();
        }
    }

    @Test
    void aClientThatDoesNotReadIsPausedAndOthersGoOn() throws Exception {
        result = new byte[256 << 10];
        try (RawClient deaf = new RawClient(node.port).hello("");
                RawClient other = new RawClient(node.port).hello("")) {
            deaf.send(resentCalls(1000, 1));
            TimeUnit.MILLISECONDS.sleep(500);
            other.send(resentCalls(1, 1));
            assertAnsweredInOrder(other, 1);
            assertThat(answered).hasValueLessThan(300);
            assertAnsweredInOrder(deaf, 1000);
        }
    }

    @Test
    void clientsThatDoNotReadCannotKeepTheMemoryThatAnotherNeeds() throws Exception {
        result = new byte[64 << 10];
        List<Request.Call> calls = resentCalls(10_000, 100);
        List<RawClient> deaf = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            RawClient client = new RawClient(node.port).hello("");
            deaf.add(client);
            Thread.startVirtualThread(() -> {
                var _ = catchThrowable(() -> client.send(calls));
            });
        }
        node.awaitEvent("client closed");
        try (RawClient other = new RawClient(node.port).hello("")) {
            other.send(resentCalls(1, 60_000));
            assertAnsweredInOrder(other, 1);
        }
        for (RawClient client : deaf) {
            client.close();
        }
    }

    @Test
    void halfSentFramesCannotKeepItEither() throws Exception {
        List<RawClient> stalled = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            stalled.add(new RawClient(node.port).hello(""));
            new DataOutputStream(stalled.getLast().socket.getOutputStream()).writeInt(Limits.REQUEST_BYTES);
        }
        node.awaitEvent("client closed");
        try (RawClient other = new RawClient(node.port).hello("")) {
            other.send(resentCalls(1, 1 << 20));
            assertAnsweredInOrder(other, 1);
        }
        for (RawClient client : stalled) {
            client.close();
        }
    }

    @Test
    void aGreedyClientDoesNotKeepAnotherWaiting() throws Exception {
        List<Long> order = new CopyOnWriteArrayList<>();
        node.onRequest = (client, request) -> {
            if (request instanceof Request.Call call) {
                order.add(call.sequence());
                client.send(new Reply.Done(call.sequence(), 1, 1, result));
            }
        };
        try (RawClient greedy = new RawClient(node.port).hello("");
                RawClient modest = new RawClient(node.port).hello("")) {
            Semaphore thaw = freezeLoop();
            greedy.send(resentCalls(3000, 1));
            modest.send(List.of(resent(run(9999, 1))));
            TimeUnit.SECONDS.sleep(1);
            thaw.release();
            assertAnsweredInOrder(greedy, 3000);
            assertThat(order.indexOf(9999L)).isBetween(0, 256);
        }
    }

    @Test
    void newWorkIsRefusedWhileTheLoopIsBehindButACallSentAgainIsNot() throws Exception {
        Semaphore thaw = freezeLoop();
        try (RawClient client = new RawClient(node.port).hello("")) {
            TimeUnit.SECONDS.sleep(1);
            client.send(List.of(resent(run(1, 1)), run(2, 1)));
            assertThat(client.next())
                    .isInstanceOfSatisfying(
                            Reply.Failed.class,
                            refusal -> assertThat(refusal)
                                    .returns(2L, Reply.Failed::sequence)
                                    .returns(ErrorCode.OVERLOADED, Reply.Failed::code));
            thaw.release();
            assertAnsweredInOrder(client, 1);
            assertThat(answered).hasValue(1);
        } finally {
            thaw.release();
        }
    }

    @Test
    void aRefusalByTheDecoderCarriesTheEpoch() throws Exception {
        try (RawClient client = new RawClient(node.port).hello("")) {
            client.send(List.of(new Request.Call(
                    1, Limits.CALL_TIMEOUT_MS + 1, 0, null, resent(run(1, 1)).command())));
            assertThat((Reply.Failed) client.next())
                    .returns(ErrorCode.TOO_LARGE, Reply.Failed::code)
                    .returns(TestEndpoint.EPOCH, Reply.Failed::epoch);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"7fffffff", "ffffffff", "00000000", "00000001ee"})
    void aBadFrameEndsOnlyItsConnection(String hex) throws Exception {
        try (RawClient bad = new RawClient(node.port).hello("");
                RawClient good = new RawClient(node.port).hello("")) {
            bad.socket.getOutputStream().write(HexFormat.of().parseHex(hex));
            assertThat(bad.closedByNode()).isTrue();
            good.send(resentCalls(1, 1));
            assertAnsweredInOrder(good, 1);
        }
    }

    @Test
    void nothingReachesTheNodeBeforeAHello() throws Exception {
        try (RawClient client = new RawClient(node.port)) {
            client.send(resentCalls(1, 1));
            assertThat(client.closedByNode()).isTrue();
            assertThat(answered).hasValue(0);
        }
    }

    @Test
    void aConnectionPastTheLimitIsToldWhy() throws Exception {
        try (TestEndpoint small = new TestEndpoint(0, new SeatPort.Guard(null, Authenticator.OPEN, 1))) {
            small.onRequest = (client, _) -> client.send(new Reply.Pong(1, 1));
            try (RawClient first = new RawClient(small.port).hello("")) {
                assertThat(first.next()).isInstanceOf(Reply.Pong.class);
                try (RawClient second = new RawClient(small.port).hello("")) {
                    assertThat(((Reply.Rejected) second.next()).message()).contains("limit of 1 client");
                    assertThat(second.closedByNode()).isTrue();
                }
            }
            small.awaitEvent("client closed");
            try (RawClient third = new RawClient(small.port).hello("")) {
                assertThat(third.next()).isInstanceOf(Reply.Pong.class);
            }
        }
    }
}
