package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twinlog.ports.Access;
import io.twinlog.ports.Authenticator;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.program.Program;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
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
        node.onCall = (client, call) -> {
            answered.incrementAndGet();
            client.send(new Reply.Done(call.sequence(), 1, 1, result));
        };
    }

    private RawClient connect() throws IOException {
        RawClient client = new RawClient(node.port).hello("");
        assertThat(client.next()).isInstanceOf(Reply.Welcome.class);
        return client;
    }

    private static List<Request.Call> calls(int count, int bytes) {
        return LongStream.rangeClosed(1, count)
                .mapToObj(sequence -> RawClient.admin(sequence, bytes))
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

    @Test
    void nothingIsLostWhileWorkersMoveFromThreadToThread() throws Exception {
        result = new byte[2 << 10];
        List<RawClient> clients = new ArrayList<>();
        var mover = Thread.startVirtualThread(() -> {
            for (int turn = 0; !Thread.interrupted(); turn++) {
                int shift = turn;
                node.workers.place(worker -> (worker + shift) % 3);
                LockSupport.parkNanos(200_000);
            }
        });
        // They do not read at first, so that replies are stuck in their sockets during many moves.
        for (int i = 0; i < 6; i++) {
            clients.add(connect());
            sendInBackground(clients.getLast(), calls(1_000 * (i + 1), 100));
            connect().close();
        }

        for (int i = 0; i < clients.size(); i++) {
            assertAnsweredInOrder(clients.get(i), 1_000 * (i + 1));
            clients.get(i).close();
        }
        for (int i = 0; i < 2 * clients.size(); i++) {
            node.awaitEvent("client closed");
        }
        mover.interrupt();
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
    void aCredentialThatHasTakenEveryConnectionGivesWayToAnother() throws Exception {
        List<RawClient> greedy = new ArrayList<>();
        try (TestEndpoint small =
                new TestEndpoint(0, new SeatPort.Guard(null, (token, _) -> Access.unchecked(token), 5))) {
            for (int i = 0; i <= 5; i++) {
                greedy.add(new RawClient(small.port).hello("greedy"));
                assertThat(greedy.getLast().next()).isInstanceOf(i < 5 ? Reply.Welcome.class : Reply.Rejected.class);
            }
            try (RawClient modest = new RawClient(small.port).hello("modest")) {
                assertThat(modest.next()).isInstanceOf(Reply.Welcome.class);
            }
            assertThat(greedy.get(4).closedByNode()).isTrue();
        } finally {
            for (RawClient client : greedy) {
                client.close();
            }
        }
    }

    @Test
    void farMoreThanIsReadAheadArrivesInOrder() throws Exception {
        try (RawClient client = connect()) {
            sendInBackground(client, calls(100_000, 100));
            assertAnsweredInOrder(client, 100_000);
        }
        node.awaitEvent("client closed");
    }

    @Test
    void eachOfACrowdWhoseCallsCrossTogetherGetsItsOwnAnswers() throws Exception {
        List<RawClient> crowd = new ArrayList<>();
        for (int i = 0; i < 80; i++) {
            crowd.add(connect());
        }
        Semaphore thaw = freezeLoop();
        for (int round = 0; round < 3; round++) {
            for (int i = 0; i < crowd.size(); i++) {
                crowd.get(i).send(List.of(RawClient.admin(1 + 10L * i + round, 1)));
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
    void everyPingOfAFloodOfTheSmallestFramesIsAnswered() throws Exception {
        int frames = 100_000;
        ByteSink pings = new ByteSink();
        byte[] ping = RawClient.encode(List.of(new Request.Ping()));
        IntStream.range(0, frames).forEach(_ -> pings.writeRaw(ping));
        try (RawClient client = connect()) {
            sendInBackground(client, pings.toByteArray());
            for (int i = 0; i < frames; i++) {
                assertThat(client.next()).isInstanceOf(Reply.Pong.class);
            }
        }
    }

    @Test
    void aClientThatReadsEachAnswerIsNeverTakenForCongested() throws Exception {
        result = new byte[100 << 10];
        try (RawClient client = connect()) {
            for (long sequence = 1; sequence <= 100; sequence++) {
                client.send(List.of(RawClient.admin(sequence, 1)));
                assertThat(((Reply.Done) client.next()).sequence()).isEqualTo(sequence);
            }
        }
    }

    @Test
    void theLargestRequestsOfSeveralClientsTakeTurnsForMemory() throws Exception {
        byte[] arguments = Values.encode(List.of(Value.of(new byte[Limits.REQUEST_BYTES - 100])));
        Command read = new Command.Read(new Command.ProgramRef(0, new Program(List.of())), arguments, true);
        List<Request.Call> calls =
                List.of(new Request.Call(1, 60_000, 0, null, read), new Request.Call(2, 60_000, 0, null, read));
        List<RawClient> clients = new CopyOnWriteArrayList<>();
        for (int i = 0; i < 5; i++) {
            clients.add(connect());
            sendInBackground(clients.getLast(), calls);
        }
        for (RawClient client : clients) {
            for (long sequence = 1; sequence <= 2; sequence++) {
                assertThat((Reply.Failed) client.next())
                        .returns(sequence, Reply.Failed::sequence)
                        .returns(ErrorCode.UNAVAILABLE, Reply.Failed::code);
            }
            client.close();
        }
    }

    /** Each call waits for the last to be taken, since the loop answers a whole burst of an operator's requests. */
    @Test
    void aClientThatDoesNotReadIsPausedAndOthersGoOn() throws Exception {
        byte[] large = new byte[256 << 10];
        Semaphore taken = new Semaphore(0);
        node.onCall = (client, call) -> {
            client.send(new Reply.Done(call.sequence(), 1, 1, large));
            taken.release();
        };
        try (RawClient deaf = connect();
                RawClient other = connect()) {
            int sent = 0;
            do {
                assertThat(++sent).isLessThan(300);
                deaf.send(List.of(RawClient.admin(sent, 1)));
            } while (taken.tryAcquire(500, TimeUnit.MILLISECONDS));

            other.send(calls(1, 1));
            assertAnsweredInOrder(other, 1);
            assertAnsweredInOrder(deaf, sent);
        }
    }

    @Test
    void clientsThatDoNotReadCannotKeepTheMemoryThatAnotherNeeds() throws Exception {
        result = new byte[64 << 10];
        List<Request.Call> calls = calls(10_000, 100);
        List<RawClient> deaf = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            RawClient client = connect();
            deaf.add(client);
            Thread.startVirtualThread(() -> {
                var _ = catchThrowable(() -> client.send(calls));
            });
        }
        node.awaitEvent("client closed");
        try (RawClient other = connect()) {
            other.send(calls(1, 60_000));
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
            stalled.add(connect());
            new DataOutputStream(stalled.getLast().socket.getOutputStream()).writeInt(Limits.REQUEST_BYTES);
        }
        node.awaitEvent("client closed");
        try (RawClient other = connect()) {
            other.send(calls(1, (1 << 20) - 100));
            assertAnsweredInOrder(other, 1);
        }
        for (RawClient client : stalled) {
            client.close();
        }
    }

    @Test
    void aRefusalByTheDecoderCarriesTheEpoch() throws Exception {
        try (RawClient client = connect()) {
            client.send(List.of(new Request.Call(
                    1,
                    Limits.CALL_TIMEOUT_MS + 1,
                    0,
                    null,
                    RawClient.admin(1, 1).command())));
            assertThat((Reply.Failed) client.next())
                    .returns(1L, Reply.Failed::sequence)
                    .returns(ErrorCode.TOO_LARGE, Reply.Failed::code)
                    .returns(TestEndpoint.EPOCH, Reply.Failed::epoch);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"7fffffff", "ffffffff", "00000000", "00000001ee"})
    void aBadFrameEndsOnlyItsConnection(String hex) throws Exception {
        try (RawClient bad = connect();
                RawClient good = connect()) {
            bad.socket.getOutputStream().write(HexFormat.of().parseHex(hex));
            assertThat(bad.closedByNode()).isTrue();
            good.send(calls(1, 1));
            assertAnsweredInOrder(good, 1);
        }
    }

    @Test
    void nothingReachesTheNodeBeforeAHello() throws Exception {
        try (RawClient client = new RawClient(node.port)) {
            client.send(calls(1, 1));
            assertThat(client.closedByNode()).isTrue();
            assertThat(answered).hasValue(0);
        }
    }

    @Test
    void aConnectionPastTheLimitIsToldWhy() throws Exception {
        try (TestEndpoint small = new TestEndpoint(0, new SeatPort.Guard(null, Authenticator.OPEN, 1))) {

            try (RawClient first = new RawClient(small.port).hello("")) {
                assertThat(first.next()).isInstanceOf(Reply.Welcome.class);
                try (RawClient second = new RawClient(small.port).hello("")) {
                    assertThat(((Reply.Rejected) second.next()).message()).contains("limit of 1 client");
                    assertThat(second.closedByNode()).isTrue();
                }
            }
            small.awaitEvent("client closed");
            try (RawClient third = new RawClient(small.port).hello("")) {
                assertThat(third.next()).isInstanceOf(Reply.Welcome.class);
            }
        }
    }
}
