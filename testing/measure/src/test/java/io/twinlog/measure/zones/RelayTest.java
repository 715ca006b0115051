package io.twinlog.measure.zones;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.twinlog.launcher.FreePorts;
import io.twinlog.zones.Stalls;
import io.twinlog.zones.Zones;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A busy machine only makes the relay later, so each time here has just a lower bound. */
@Timeout(120)
@EnabledOnOs(OS.LINUX)
class RelayTest {
    private static final long MILLISECOND = 1_000_000;
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final Zones zones = new Zones(2, 40 * MILLISECOND, 0);
    private final Relay relay = new Relay(zones, 1);
    private Socket caller;
    private Socket called;

    @BeforeEach
    void connect() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
            int port = FreePorts.find(1);
            relay.open(new InetSocketAddress(LOOPBACK, port), 0, (InetSocketAddress) server.getLocalSocketAddress(), 1);
            caller = new Socket(LOOPBACK, port);
            called = server.accept();
        }
    }

    @AfterEach
    void close() throws IOException {
        caller.close();
        called.close();
        relay.close();
    }

    private static void pass(Socket from, Socket to) throws IOException {
        from.getOutputStream().write(7);
        assertThat(to.getInputStream().read()).isEqualTo(7);
    }

    @Test
    void bothWaysAreDelayedAndCounted() throws IOException {
        long start = System.nanoTime();
        pass(caller, called);
        pass(called, caller);

        assertThat(System.nanoTime() - start).isGreaterThanOrEqualTo(40 * MILLISECOND);
        assertThat(zones.bytesBetween()).isEqualTo(2);
    }

    @Test
    void aStallHoldsWhatLeavesItsZone() throws IOException {
        long start = System.nanoTime();
        zones.falter(1, Stalls.regular(300 * MILLISECOND, 1000 * MILLISECOND, Stalls.Direction.OUT), start);
        pass(called, caller);

        assertThat(System.nanoTime() - start).isGreaterThanOrEqualTo(320 * MILLISECOND);
    }

    @Test
    void manyWindowsOfBytesArriveInOrderDespiteLossAndThenTheEnd() throws Exception {
        zones.setLoss(0.001, 30 * MILLISECOND);
        byte[] sent = new byte[20 << 20];
        new SplittableRandom(1).nextBytes(sent);
        FutureTask<byte[]> received = new FutureTask<>(called.getInputStream()::readAllBytes);
        Thread.ofPlatform().daemon().start(received);

        caller.getOutputStream().write(sent);
        caller.close();

        assertThat(received.get()).isEqualTo(sent);
    }

    @Test
    void aResetStaysAReset() throws IOException {
        pass(caller, called);
        called.setSoLinger(true, 0);
        called.close();

        assertThatIOException()
                .isThrownBy(() -> assertThat(caller.getInputStream().read()).isNotNegative());
    }
}
