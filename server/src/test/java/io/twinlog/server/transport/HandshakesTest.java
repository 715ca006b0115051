package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.OpenSslEngine;
import io.twinlog.client.Authority;
import io.twinlog.ports.Authenticator;
import io.twinlog.protocol.Reply;
import io.twinlog.server.security.Certificates;
import io.twinlog.server.security.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HandshakesTest {
    private final List<Socket> sockets = new ArrayList<>();
    private Tls tls;
    private SSLContext trusting;
    private TestEndpoint node;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        Certificates made = new Certificates(folder.resolve("certs"));
        made.createAuthority();
        made.createNode("n", List.of("127.0.0.1"), Duration.ofDays(1));
        tls = new Tls(made.certificate("n"), made.key("n"), made.authority());
        trusting = Authority.trusting(made.authority());
        node = endpoint();
    }

    private TestEndpoint endpoint() throws IOException {
        return new TestEndpoint(0, new SeatPort.Guard(tls, Authenticator.OPEN, 10_000));
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        node.close();
    }

    private Socket dial() throws IOException {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), node.port));
        return sockets.getLast();
    }

    private SSLSocket encrypted(Socket plain) throws IOException {
        return (SSLSocket) trusting.getSocketFactory().createSocket(plain, "127.0.0.1", node.port, true);
    }

    private static void assertWelcomed(Socket socket) throws IOException {
        assertThat(new RawClient(socket).hello("").next()).isInstanceOf(Reply.Welcome.class);
    }

    private static byte[] clientHello(SSLEngine engine) throws IOException {
        engine.setUseClientMode(true);
        ByteBuffer out = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), out);
        return Arrays.copyOf(out.array(), out.position());
    }

    @Test
    void strangersThatStallInEveryPlaceKeepOutNeitherPeersNorClients() throws Exception {
        byte[] hello = clientHello(trusting.createSSLEngine());
        for (int stalling = 0; stalling < Handshakes.MOST_OF_CLIENTS + 50; stalling++) {
            dial().getOutputStream().write(hello);
        }
        try (TestEndpoint peer = endpoint()) {
            peer.sendUntilHeard(node.address(), node);
        }
        assertWelcomed(encrypted(dial()));
    }

    @Test
    void onlyAPeerAsksForThePeersQueue() throws IOException {
        ByteBufAllocator allocator = ByteBufAllocator.DEFAULT;
        assertThat(asksAsPeer(tls.dialPeer(allocator, "n", 1).engine())).isTrue();
        assertThat(asksAsPeer(tls.dial(allocator, "n", 1).engine())).isFalse();
        assertThat(asksAsPeer(trusting.createSSLEngine())).isFalse();
    }

    private static boolean asksAsPeer(SSLEngine engine) throws IOException {
        return Handshakes.asksAsPeer(Unpooled.wrappedBuffer(clientHello(engine)));
    }

    @Test
    void aClientHelloMayBeLongerThanWhatIsHeldForIt() throws IOException {
        SSLSocket socket = encrypted(dial());
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(
                IntStream.range(0, 40).mapToObj(n -> n + "x".repeat(200)).toArray(String[]::new));
        socket.setSSLParameters(parameters);
        assertWelcomed(socket);
    }

    @Test
    void noPartOfARecordTakesAPlace() {
        Random random = new Random(1);
        for (int round = 0; round < 1000; round++) {
            byte[] record = new byte[5 + random.nextInt(2000)];
            random.nextBytes(record);
            ByteBuffer.wrap(record).put(0, (byte) 22).putShort(3, (short) (record.length - 5));
            assertThat(Handshakes.isEnoughToBegin(Unpooled.wrappedBuffer(record, 0, random.nextInt(record.length))))
                    .isFalse();
            assertThat(Handshakes.isEnoughToBegin(Unpooled.wrappedBuffer(record)))
                    .isTrue();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void clientsAreServedByBoringSsl() {
        assertThat(tls.accept(ByteBufAllocator.DEFAULT).engine()).isInstanceOf(OpenSslEngine.class);
    }
}
