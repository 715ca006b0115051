package io.twinlog.client.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Arguments;
import io.twinlog.client.Authority;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import javax.net.ServerSocketFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketTest {
    private static final Prepared ECHO = new Steps().prepare();
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final String STORE_PASSWORD = "for-tests";

    /** Holds, and trusts, a certificate for 127.0.0.1. */
    private static SSLContext tls;

    private static String authority;

    private static KeyStore makeKeys(Path file) throws Exception {
        List<String> keytool =
                new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool", "-genkeypair"));
        keytool.addAll(List.of("-keystore", file.toString(), "-storepass", STORE_PASSWORD));
        keytool.addAll(List.of("-keyalg", "EC", "-dname", "CN=node", "-ext", "SAN=ip:127.0.0.1"));
        assertThat(new ProcessBuilder(keytool).start().waitFor()).isZero();
        return KeyStore.getInstance(file.toFile(), STORE_PASSWORD.toCharArray());
    }

    private static String pem(KeyStore store) throws Exception {
        byte[] certificate = store.getCertificate(store.aliases().nextElement()).getEncoded();
        return "-----BEGIN CERTIFICATE-----\n" + Base64.getMimeEncoder().encodeToString(certificate)
                + "\n-----END CERTIFICATE-----\n";
    }

    @BeforeAll
    static void makeCertificate(@TempDir Path folder) throws Exception {
        KeyStore store = makeKeys(folder.resolve("node.p12"));
        authority = pem(store);
        KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(store, STORE_PASSWORD.toCharArray());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    }

    private static EchoNode node(boolean encrypted) throws Exception {
        return new EchoNode(encrypted ? tls.getServerSocketFactory() : ServerSocketFactory.getDefault());
    }

    private static Twinlog connect(EchoNode node, boolean encrypted) {
        return Twinlog.options(node.address())
                .tls(encrypted ? tls : null)
                .timeout(PATIENCE)
                .connect();
    }

    private static void assertEchoes(Twinlog db, int calls, int longestBytes) {
        Random random = new Random(1);
        List<CompletableFuture<Void>> checks = new ArrayList<>();
        for (int i = 0; i < calls; i++) {
            byte[] bytes = new byte[random.nextInt(i % 100 == 0 ? longestBytes : 300)];
            random.nextBytes(bytes);
            checks.add(db.runAsync(ECHO, new Arguments().add(bytes))
                    .thenAccept(
                            result -> assertThat(result.encoded()).isEqualTo(Values.encode(List.of(Value.of(bytes))))));
        }
        checks.forEach(CompletableFuture::join);
    }

    /** A thread in a select counts as runnable, and holds up the JVM's exit. */
    @Test
    void theEventThreadParksOnceItsSocketsAreClosedAndStillRunsTasks() throws Exception {
        CompletableFuture<Thread> eventThread = new CompletableFuture<>();
        try (EchoNode node = node(false)) {
            Twinlog db = connect(node, false);
            db.run(ECHO, Arguments.none(), (result, error) -> eventThread.complete(Thread.currentThread()));
            Thread thread = eventThread.join();
            db.close();
            long end = System.nanoTime() + PATIENCE.toNanos();
            while (thread.getState() != Thread.State.TIMED_WAITING) {
                assertThat(System.nanoTime() - end)
                        .as("the thread is still in a select")
                        .isNegative();
                Thread.sleep(1);
            }
            assertThatThrownBy(() -> db.run(ECHO, Arguments.none())).hasMessageContaining("closed");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pipelinedCallsFarLargerThanAnyBufferEachGetTheirOwnAnswer(boolean encrypted) throws Exception {
        try (EchoNode node = node(encrypted);
                Twinlog db = connect(node, encrypted)) {
            assertEchoes(db, 1500, 12 << 20);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repliesMayArriveAByteAtATime(boolean encrypted) throws Exception {
        try (EchoNode node = node(encrypted)) {
            node.writeBytes = 1;
            try (Twinlog db = connect(node, encrypted)) {
                assertEchoes(db, 100, 1000);
            }
        }
    }

    @Test
    void aCertificateForAnotherHostOrAuthorityIsRefused() throws Exception {
        try (EchoNode node = node(true);
                Twinlog otherHost =
                        Twinlog.options("localhost:" + node.port()).tls(tls).connect();
                Twinlog otherAuthority = Twinlog.options(node.address())
                        .tls(SSLContext.getDefault())
                        .connect()) {
            assertThatThrownBy(
                            () -> otherHost.onNode("localhost:" + node.port()).admin("status", ""))
                    .isInstanceOf(TwinlogException.Refused.class)
                    .hasMessageContaining("localhost found");
            assertThatThrownBy(() -> otherAuthority.onNode(node.address()).admin("status", ""))
                    .hasMessageContaining("PKIX");
        }
    }

    @Test
    void anOpenConnectionEndsWithItsAuthority(@TempDir Path folder) throws Exception {
        String other = pem(makeKeys(folder.resolve("other.p12")));
        Path file = Files.writeString(folder.resolve("ca.pem"), authority);
        SSLContext following = Authority.trusting(file);
        try (EchoNode node = node(true);
                Twinlog db = Twinlog.options(node.address())
                        .tls(following)
                        .timeout(PATIENCE)
                        .connect()) {
            db.run(ECHO, Arguments.none());
            Files.writeString(file, authority + other);
            // A new engine makes it read the file at once.
            following.createSSLEngine();
            db.run(ECHO, Arguments.none());
            assertThat(node.firstEnd).isNotDone();

            Files.writeString(file, other);
            assertThat(node.firstEnd).succeedsWithin(PATIENCE);
            assertThatThrownBy(() -> db.onNode(node.address()).admin("status", ""))
                    .hasMessageContaining("PKIX");
        }
    }

    @Test
    void aPlainClientOfAnEncryptedPortIsToldToCheckTls() throws Exception {
        try (EchoNode node = node(true);
                Twinlog db = connect(node, false)) {
            assertThatThrownBy(() -> db.onNode(node.address()).admin("status", ""))
                    .hasMessageContaining("TLS");
        }
    }

    @Test
    void waitingInACallbackFailsInsteadOfHanging() throws Exception {
        try (EchoNode node = node(false);
                Twinlog db = connect(node, false)) {
            CompletableFuture<Result> inner = new CompletableFuture<>();
            db.run(ECHO, Arguments.none(), (result, error) -> {
                try {
                    inner.complete(db.runAsync(ECHO, Arguments.none()).join());
                } catch (IllegalStateException e) {
                    inner.completeExceptionally(e);
                }
            });
            assertThatThrownBy(inner::join).hasMessageContaining("must not wait");
        }
    }
}
