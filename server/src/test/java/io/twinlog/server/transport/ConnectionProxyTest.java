package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Authority;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.server.security.Certificates;
import io.twinlog.server.security.Credentials;
import io.twinlog.server.security.Tls;
import io.twinlog.server.security.Tokens;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two ports with TLS and a token, of which one takes the other for the lock manager. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConnectionProxyTest {
    private static final String TOKEN = "root-token";

    @TempDir
    Path folder;

    private final List<AutoCloseable> opened = new ArrayList<>();
    private SSLSocketFactory sockets;
    private TestEndpoint helper;
    private TestEndpoint manager;

    @BeforeEach
    void start() throws Exception {
        Certificates certificates = new Certificates(folder.resolve("certs"));
        certificates.createAuthority();
        certificates.createNode("n", List.of("127.0.0.1"), Duration.ofDays(1));
        Tls tls = new Tls(certificates.certificate("n"), certificates.key("n"), certificates.authority());
        Credentials credentials = new Credentials(List.of(Tokens.hash(TOKEN)));
        credentials.replace(List.of());
        SeatPort.Guard guard = new SeatPort.Guard(tls, credentials, 1000);
        sockets = Authority.trusting(certificates.authority()).getSocketFactory();
        helper = new TestEndpoint(0, guard);
        manager = new TestEndpoint(0, guard);
        helper.lockManager = manager.address();
        opened.addAll(List.of(helper, manager));
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : opened.reversed()) {
            each.close();
        }
    }

    private RawClient detour(String token) throws IOException {
        RawClient client = new RawClient(sockets.createSocket("127.0.0.1", helper.port), Wire.DETOUR_MAGIC);
        opened.add(client);
        return client.hello(token);
    }

    private static <T extends Reply> T next(RawClient client, Class<T> kind) throws IOException {
        Reply reply = client.next();
        return kind.isInstance(reply) ? kind.cast(reply) : next(client, kind);
    }

    @Test
    void largeCallsReachTheLockManagerAndTheirAnswersComeBackWhole() throws IOException {
        manager.onCall = (connection, call) -> connection.send(new Reply.Done(
                call.sequence(),
                1,
                1,
                ((Command.Admin) call.command()).argument().repeat(8).getBytes(StandardCharsets.UTF_8)));
        RawClient client = detour(TOKEN);
        assertThat(client.next()).isInstanceOf(Reply.Welcome.class);

        for (int sequence = 1; sequence <= 3; sequence++) {
            client.send(List.of(RawClient.admin(sequence, 900_000)));
            Reply.Done done = next(client, Reply.Done.class);
            assertThat(done.sequence()).isEqualTo(sequence);
            assertThat(done.result()).isEqualTo("x".repeat(7_200_000).getBytes(StandardCharsets.UTF_8));
        }
    }

    @Test
    void theClientsConnectionEndsWithTheLockManagers() throws IOException {
        RawClient client = detour(TOKEN);
        next(client, Reply.Welcome.class);
        client.send(List.of(new Request.Goodbye()));
        client.socket.getInputStream().readAllBytes();
        assertThat(client.closedByNode()).isTrue();
    }

    @Test
    void aBadTokenIsRefusedBeforeAnythingIsDialled() throws IOException {
        helper.lockManager = "";
        assertThat((Reply.Rejected) detour("wrong").next()).returns(ErrorCode.UNAUTHENTICATED, Reply.Rejected::code);
        assertThat((Reply.Rejected) detour(TOKEN).next()).returns(ErrorCode.UNAVAILABLE, Reply.Rejected::code);
    }

    @Test
    void aLockManagerThatIsDownIsNamed() throws IOException {
        opened.remove(manager);
        manager.close();
        assertThat(((Reply.Rejected) detour(TOKEN).next()).message()).contains(manager.address());
    }

    @Test
    void theirNumberIsLimitedAndAPlaceIsGivenBack() throws IOException {
        RawClient first = detour(TOKEN);
        assertThat(first.next()).isInstanceOf(Reply.Welcome.class);
        for (int i = 1; i < ConnectionProxy.MOST_DETOURS; i++) {
            assertThat(detour(TOKEN).next()).isInstanceOf(Reply.Welcome.class);
        }
        assertThat((Reply.Rejected) detour(TOKEN).next()).returns(ErrorCode.OVERLOADED, Reply.Rejected::code);

        first.close();
        while (detour(TOKEN).next() instanceof Reply.Rejected rejected) {
            assertThat(rejected.code()).isEqualTo(ErrorCode.OVERLOADED);
        }
    }

    @Test
    void aRelayToAnAddressThatIsNoNodeOfTheClusterIsClosedWithoutAWord() throws IOException {
        for (String token : List.of(TOKEN, "wrong")) {
            try (var socket = sockets.createSocket("127.0.0.1", helper.port)) {
                Request hello = new Request.Hello(Wire.LOWEST_VERSION, Wire.HIGHEST_VERSION, 0, token);
                FrameWriter frames =
                        new FrameWriter().addMagic(Wire.RELAY_MAGIC).addRelayTarget(manager.address());
                socket.getOutputStream().write(frames.add(hello).finish().toByteArray());
                assertThat(socket.getInputStream().read()).isEqualTo(-1);
            }
        }
    }
}
