package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PoolArenaMetric;
import io.twinlog.client.Authority;
import io.twinlog.ports.Authenticator;
import io.twinlog.ports.Lane;
import io.twinlog.protocol.Reply;
import io.twinlog.server.security.Certificates;
import io.twinlog.server.security.Tls;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steady traffic must live on the buffers that its threads keep, and never reach the pool's chunks. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KeptBuffersTest {
    private static final int[] MESSAGE_BYTES = {100, 20_000, 70_000, 300_000};
    private static final int ROUNDS = 200;

    @TempDir
    Path folder;

    private interface Exchange {
        void run(int bytes) throws Exception;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesReadAndWriteWithoutAllocating(boolean encrypted) throws Exception {
        SeatPort.Guard guard = guard(encrypted);
        try (TestEndpoint sender = new TestEndpoint(0, guard);
                TestEndpoint receiver = new TestEndpoint(0, guard)) {
            sender.sendUntilHeard(receiver.address(), receiver);
            expectNoAllocations(bytes -> {
                sender.send(receiver.address(), Lane.MEMORY_LOG, new byte[bytes]);
                while (receiver.nextMessage().length != bytes) {}
            });
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clientsAreServedWithoutAllocating(boolean encrypted) throws Exception {
        try (TestEndpoint node = new TestEndpoint(0, guard(encrypted));
                RawClient client = new RawClient(connect(node, encrypted)).hello("")) {
            assertThat(client.next()).isInstanceOf(Reply.Welcome.class);
            long[] sequence = {0};
            expectNoAllocations(bytes -> {
                node.onCall = (from, call) -> from.send(new Reply.Done(call.sequence(), 1, 1, new byte[bytes]));
                client.send(List.of(RawClient.admin(++sequence[0], Math.min(bytes, 1000))));
                assertThat(client.next()).isInstanceOf(Reply.Done.class);
            });
        }
    }

    @Test
    void aBufferThatIsStillHeldIsNotLentAgainEvenIfItHasGrown() {
        ByteBuf held = KeptBuffers.SHARED.ioBuffer(40_000).writeInt(1);
        ByteBuf grown = KeptBuffers.SHARED.ioBuffer(40_000).writeInt(2).writeZero(100_000);
        ByteBuf last = KeptBuffers.SHARED.ioBuffer(40_000).writeInt(3);

        assertThat(List.of(held, grown, last)).map(ByteBuf::readInt).containsExactly(1, 2, 3);
        assertThat(List.of(held, grown, last)).allMatch(ByteBuf::release);
    }

    /** A size that had not come up before may still take a buffer, so a few are allowed. */
    private static void expectNoAllocations(Exchange exchange) throws Exception {
        long first = allocations();
        runRounds(exchange);
        long warm = allocations();
        assertThat(warm).as("the sockets use these buffers").isGreaterThan(first);
        runRounds(exchange);
        assertThat(allocations() - warm).isLessThan(ROUNDS / 4);
    }

    private static void runRounds(Exchange exchange) throws Exception {
        for (int i = 0; i < ROUNDS * MESSAGE_BYTES.length; i++) {
            exchange.run(MESSAGE_BYTES[i % MESSAGE_BYTES.length]);
        }
    }

    private static long allocations() {
        return KeptBuffers.SHARED.pool.metric().directArenas().stream()
                .mapToLong(PoolArenaMetric::numAllocations)
                .sum();
    }

    private SeatPort.Guard guard(boolean encrypted) throws Exception {
        if (!encrypted) {
            return TestEndpoint.OPEN;
        }
        Certificates made = new Certificates(folder);
        made.createAuthority();
        made.createNode("n", List.of("127.0.0.1"), Duration.ofDays(1));
        return new SeatPort.Guard(
                new Tls(made.certificate("n"), made.key("n"), made.authority()), Authenticator.OPEN, 10);
    }

    private Socket connect(TestEndpoint node, boolean encrypted) throws Exception {
        return encrypted
                ? Authority.trusting(new Certificates(folder).authority())
                        .getSocketFactory()
                        .createSocket(InetAddress.getLoopbackAddress(), node.port)
                : new Socket(InetAddress.getLoopbackAddress(), node.port);
    }
}
