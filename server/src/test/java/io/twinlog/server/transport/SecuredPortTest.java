package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.twinlog.client.Authority;
import io.twinlog.ports.Lane;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.server.security.Certificates;
import io.twinlog.server.security.Credential;
import io.twinlog.server.security.Credentials;
import io.twinlog.server.security.Rights;
import io.twinlog.server.security.Tls;
import io.twinlog.server.security.Tokens;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SecuredPortTest {
    @TempDir
    Path folder;

    private final Credentials credentials = new Credentials(List.of(Tokens.hash("root-token")));
    private Certificates ours;
    private Certificates theirs;
    private TestEndpoint node;

    @BeforeEach
    void start() throws Exception {
        ours = authority("ours");
        theirs = authority("theirs");
        node = endpoint(tls(ours, ours));
    }

    @AfterEach
    void stop() {
        node.close();
    }

    private Certificates authority(String name) throws Exception {
        Certificates made = new Certificates(folder.resolve(name));
        made.createAuthority();
        made.createNode("n", List.of("127.0.0.1"), Duration.ofDays(1));
        return made;
    }

    private static Tls tls(Certificates own, Certificates trusted) throws IOException {
        return new Tls(own.certificate("n"), own.key("n"), trusted.authority());
    }

    private TestEndpoint endpoint(Tls tls) throws IOException {
        return new TestEndpoint(0, new SeatPort.Guard(tls, credentials, 10));
    }

    private Socket encryptedSocket() throws IOException {
        return Authority.trusting(ours.authority()).getSocketFactory().createSocket("127.0.0.1", node.port);
    }

    @Test
    void nodesOfOneAuthorityTalkOnEveryLane() throws Exception {
        try (TestEndpoint peer = endpoint(tls(ours, ours))) {
            peer.sendUntilHeard(node.address(), node);
            for (Lane lane : Lane.values()) {
                peer.send(node.address(), lane, new byte[100_000]);
                while (node.nextMessage().length != 100_000) {}
            }
        }
    }

    @Test
    void aClientFollowsItsFileOfAuthorities() throws Exception {
        Path file = Files.copy(theirs.authority(), folder.resolve("trusted.pem"));
        SSLSocketFactory sockets = Authority.trusting(file).getSocketFactory();
        try (SSLSocket before = (SSLSocket) sockets.createSocket("127.0.0.1", node.port)) {
            assertThat(catchThrowable(before::startHandshake)).isInstanceOf(SSLHandshakeException.class);
        }
        Files.write(file, Files.readAllBytes(ours.authority()));
        try (SSLSocket after = (SSLSocket) sockets.createSocket("127.0.0.1", node.port)) {
            assertThat(catchThrowable(after::startHandshake)).isNull();
        }
    }

    @Test
    void aClientResumesNoSessionOfAnAuthorityThatItHasDropped() throws Exception {
        Path file = Files.copy(ours.authority(), folder.resolve("trusted.pem"));
        SSLSocketFactory sockets = Authority.trusting(file).getSocketFactory();
        try (RawClient before = new RawClient(sockets.createSocket("127.0.0.1", node.port)).hello("root-token")) {
            assertThat(before.next()).isInstanceOf(Reply.Welcome.class);
        }
        Files.write(file, Files.readAllBytes(theirs.authority()));
        try (SSLSocket after = (SSLSocket) sockets.createSocket("127.0.0.1", node.port)) {
            assertThat(catchThrowable(after::startHandshake)).isInstanceOf(SSLHandshakeException.class);
        }
    }

    @Test
    void aHandshakeThatBeganBeforeItsAuthorityWasDroppedAdmitsNoNode() throws Exception {
        Path both = Files.writeString(
                folder.resolve("both.pem"), Files.readString(ours.authority()) + Files.readString(theirs.authority()));
        Tls trusting = new Tls(ours.certificate("n"), ours.key("n"), both);
        SslHandler accepted = trusting.acceptPeer(ByteBufAllocator.DEFAULT);
        EmbeddedChannel host = new EmbeddedChannel(accepted);
        Files.writeString(both, Files.readString(ours.authority()));
        assertThat(trusting.reload("127.0.0.1")).isTrue();

        EmbeddedChannel leaked =
                new EmbeddedChannel(tls(theirs, ours).dialPeer(ByteBufAllocator.DEFAULT, "127.0.0.1", node.port));
        while (!accepted.handshakeFuture().isDone()) {
            pass(leaked, host);
            pass(host, leaked);
        }
        assertThat(host.isOpen()).isFalse();
    }

    private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
        Object bytes = from.readOutbound();
        if (bytes != null) {
            to.writeInbound(bytes);
        }
    }

    @Test
    void aDeathIsSeenThroughTls() throws Exception {
        assertThat(node.watchEndOf(() -> endpoint(tls(ours, ours))).provesDeath())
                .isTrue();
    }

    @Test
    void aLinkThatStaysBackedUpLosesNothing() throws Exception {
        int inFlight = 8;
        try (TestEndpoint peer = endpoint(tls(ours, ours));
                ServerSocket relay = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            inBackground(() -> {
                while (true) {
                    Socket lane = relay.accept();
                    inBackground(() -> relaySlowly(lane));
                }
            });
            String address = "127.0.0.1:" + relay.getLocalPort();
            for (int sent = 0; sent < 100 + inFlight; sent++) {
                if (sent < 100) {
                    peer.send(address, Lane.BULK, new byte[20], new byte[1 << 20]);
                }
                if (sent >= inFlight) {
                    assertThat(node.nextMessage()).hasSize(20 + (1 << 20));
                }
            }
        }
    }

    /** It ends with an error when its sockets close. */
    private static void inBackground(ThrowingCallable work) {
        Thread.startVirtualThread(() -> {
            var _ = catchThrowable(work);
        });
    }

    private void relaySlowly(Socket sender) throws IOException, InterruptedException {
        try (sender;
                Socket receiver = new Socket(InetAddress.getLoopbackAddress(), node.port)) {
            inBackground(() -> receiver.getInputStream().transferTo(sender.getOutputStream()));
            byte[] buffer = new byte[64 << 10];
            for (int count; (count = sender.getInputStream().read(buffer)) >= 0; ) {
                receiver.getOutputStream().write(buffer, 0, count);
                TimeUnit.MILLISECONDS.sleep(1);
            }
        }
    }

    @Test
    void aNodeOfAnotherAuthorityOrWithNoTlsIsNotHeard() throws Exception {
        try (TestEndpoint foreign = endpoint(tls(theirs, ours));
                TestEndpoint plain = endpoint(null)) {
            for (TestEndpoint stranger : List.of(foreign, plain)) {
                stranger.send(node.address(), Lane.CONTROL, new byte[] {1});
                stranger.awaitEvent("connected");
            }
            assertThat(node.messages.poll(2, TimeUnit.SECONDS)).isNull();
        }
    }

    @Test
    void droppingAnAuthorityEndsTheConnectionsOfItsNodes() throws Exception {
        Path both = Files.writeString(
                folder.resolve("both.pem"), Files.readString(ours.authority()) + Files.readString(theirs.authority()));
        Tls trusting = new Tls(ours.certificate("n"), ours.key("n"), both);
        try (TestEndpoint host = endpoint(trusting);
                TestEndpoint leaked = endpoint(tls(theirs, ours))) {
            leaked.sendUntilHeard(host.address(), host);

            Files.writeString(both, Files.readString(ours.authority()));
            assertThat(trusting.reload("127.0.0.1")).isTrue();
            leaked.awaitEvent("closed");

            byte[] later = {7, 7, 7};
            for (int attempt = 0; attempt < 10; attempt++) {
                leaked.send(host.address(), Lane.BULK, later);
                assertThat(host.messages.poll(100, TimeUnit.MILLISECONDS)).isNotEqualTo(later);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a b | b | false | true
            a   | b | false | false
            a   | b | true  | true
            a   |   | true  | false
                | a | true  | false
                |   | false | true
            """)
    void nodesTalkOnlyIfTheyAskClientsForTheSame(String own, String other, boolean certified, boolean admitted) {
        PeerHello hello = new PeerHello(Lane.CONTROL, 1, admission(other).pass(false));
        assertThat(admission(own).admits(hello, certified)).isEqualTo(admitted);
    }

    private static PeerAdmission admission(String hashes) {
        return new PeerAdmission(() -> hashes == null ? List.of() : List.of(hashes.split(" ")), () -> true);
    }

    @Test
    void aClientCannotPassAsANode() throws Exception {
        try (Socket socket = encryptedSocket()) {
            socket.getOutputStream().write(new PeerHello(Lane.CONTROL, 1, PeerAdmission.OPEN.pass(false)).encode());
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void aWrongKeyAuthorityOrHostIsFoundAtTheStart() throws Exception {
        tls(ours, ours).checkFor("127.0.0.1");
        assertThatThrownBy(() -> tls(ours, ours).checkFor("127.0.0.2")).hasMessageContaining("127.0.0.2");
        assertThatThrownBy(() -> tls(ours, theirs).checkFor("127.0.0.1")).hasMessageContaining("--tls-cert");
        assertThatThrownBy(
                        () -> new Tls(ours.certificate("n"), theirs.key("n"), ours.authority()).checkFor("127.0.0.1"))
                .hasMessageContaining("--tls-key");
    }

    @Test
    void aTokenWorksUntilItIsRevoked() throws Exception {
        assertRejected("reader-token", ErrorCode.UNAVAILABLE);
        credentials.replace(List.of(new Credential("reader", Tokens.hash("reader-token"), Rights.parse("read:t"))));
        assertRejected("", ErrorCode.UNAUTHENTICATED);
        assertRejected(Tokens.hash("reader-token"), ErrorCode.UNAUTHENTICATED);
        try (RawClient reader = new RawClient(encryptedSocket()).hello("reader-token");
                RawClient root = new RawClient(encryptedSocket()).hello("root-token")) {
            assertThat(((Reply.Welcome) reader.next()).node()).isEqualTo("reader");
            assertThat(((Reply.Welcome) root.next()).node()).isEqualTo("root");

            reader.send(List.of(new Request.Attach(5, 1)));
            assertThat(reader.next()).isInstanceOf(Reply.Attached.class);
            Command drop = new Command.DropTable("t");
            reader.send(List.of(new Request.Call(1, 1000, 0, null, drop)));
            assertThat(((Reply.Failed) reader.next()).code()).isEqualTo(ErrorCode.FORBIDDEN);

            credentials.replace(List.of());
            assertThat(reader.closedByNode()).isTrue();
            assertRejected("reader-token", ErrorCode.UNAUTHENTICATED);
            root.send(List.of(new Request.Ping()));
            assertThat(root.next()).isInstanceOf(Reply.Pong.class);
        }
    }

    private void assertRejected(String token, ErrorCode code) throws IOException {
        try (RawClient client = new RawClient(encryptedSocket()).hello(token)) {
            assertThat(((Reply.Rejected) client.next()).code()).isEqualTo(code);
            assertThat(client.closedByNode()).isTrue();
        }
    }
}
