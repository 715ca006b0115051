package io.twinlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.OpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.interfaces.EdECKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.net.ssl.SSLException;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator's own authority may use types of key that BoringSSL does not take. */
class KeyTypesTest {
    private static final ByteBufAllocator ALLOCATOR = ByteBufAllocator.DEFAULT;
    private static final X500Name AUTHORITY = new X500Name("CN=authority");
    private static final String HOST = "db1";

    @TempDir
    private Path folder;

    @ParameterizedTest
    @CsvSource({"secp256r1, secp256r1", "Ed25519, secp256r1", "secp256r1, Ed25519", "secp256r1, secp521r1"})
    void aNodeReachesAnotherAsItsClient(String authorityType, String callerType) throws Exception {
        KeyPair authority = keys(authorityType);
        SslHandler caller = node(authority, callerType).dial(ALLOCATOR, HOST, 0);

        assertThat(accepted(caller, node(authority, "secp256r1").accept(ALLOCATOR))
                        .handshakeFuture()
                        .isSuccess())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "secp256r1, secp256r1",
        "secp521r1, secp256r1",
        "Ed25519, secp256r1",
        "Ed448, secp256r1",
        "secp256r1, Ed25519",
        "secp256r1, Ed448",
        "secp256r1, secp521r1"
    })
    void aPeerIsKnownWithAnyKeys(String authorityType, String callerType) throws Exception {
        KeyPair authority = keys(authorityType);
        SslHandler caller = node(authority, callerType).dialPeer(ALLOCATOR, HOST, 0);

        assertThat(Tls.isNode(accepted(caller, node(authority, "secp256r1").acceptPeer(ALLOCATOR))
                        .engine()
                        .getSession()))
                .as("whether the caller counts as a node")
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"secp256r1, secp256r1", "secp521r1, secp256r1", "secp256r1, secp384r1"})
    void peersWithUsualKeysKnowEachOtherThroughBoringSsl(String authorityType, String type) throws Exception {
        KeyPair authority = keys(authorityType);
        SslHandler caller = node(authority, type).dialPeer(ALLOCATOR, HOST, 0);
        SslHandler called = node(authority, type).acceptUsualPeer(ALLOCATOR);
        TlsContexts.handshake(caller, called);

        assertThat(List.of(caller.engine(), called.engine()))
                .allMatch(engine -> engine instanceof OpenSslEngine && Tls.isNode(engine.getSession()));
    }

    @ParameterizedTest
    @CsvSource({"Ed25519", "Ed448", "secp521r1"})
    void aPeerWithAnUnusualKeyIsReachedByTheSecondTry(String type) throws Exception {
        KeyPair authority = keys("secp256r1");
        Tls usual = node(authority, "secp256r1");
        Tls unusual = node(authority, type);
        EmbeddedChannel dialing = new EmbeddedChannel(usual.dialPeer(ALLOCATOR, HOST, 0));
        EmbeddedChannel answering = new EmbeddedChannel(unusual.acceptUsualPeer(ALLOCATOR));
        assertThat(catchThrowable(() -> answering.writeInbound(dialing.<Object>readOutbound())))
                .isNotNull();
        var _ = dialing.close();

        SslHandler again = usual.dialPeer(ALLOCATOR, HOST, 0);
        TlsContexts.handshake(again, unusual.acceptPeer(ALLOCATOR));
        assertThat(Tls.isNode(again.engine().getSession())).isTrue();
    }

    @Test
    void boringSslTakesNoPeerOfAnotherAuthorityOrHost() throws Exception {
        Tls ours = node(keys("secp256r1"), "secp256r1");
        KeyPair authority = keys("secp256r1");
        KeyPair own = keys("secp256r1");
        Tls theirs = node(authority, "secp256r1");
        Tls trustingThem = new Tls(
                certificate(new X500Name("OU=" + Tls.NODE_UNIT + ",CN=" + HOST), own, keys("secp256r1")),
                file("PRIVATE KEY", own.getPrivate().getEncoded()),
                certificate(AUTHORITY, authority, authority));

        for (SslHandler caller : List.of(
                ours.dialPeer(ALLOCATOR, HOST, 0),
                trustingThem.dialPeer(ALLOCATOR, HOST, 0),
                theirs.dialPeer(ALLOCATOR, "elsewhere", 0))) {
            SslHandler called = theirs.acceptUsualPeer(ALLOCATOR);
            assertThat(catchThrowable(() -> TlsContexts.handshake(caller, called)))
                    .hasCauseInstanceOf(SSLException.class);
            assertThat(called.handshakeFuture().isSuccess()).isFalse();
        }
        SslHandler calledWithoutCertificate = theirs.acceptUsualPeer(ALLOCATOR);
        TlsContexts.handshake(theirs.dial(ALLOCATOR, HOST, 0), calledWithoutCertificate);
        assertThat(Tls.isNode(calledWithoutCertificate.engine().getSession())).isFalse();
    }

    @Test
    void aKeyInPkcs1IsRead() throws Exception {
        KeyPair authority = keys("secp256r1");
        KeyPair own = KeyPairGenerator.getInstance("RSA").generateKeyPair();
        byte[] pkcs1 = PrivateKeyInfo.getInstance(own.getPrivate().getEncoded())
                .getPrivateKey()
                .getOctets();
        Tls node = node(authority, own, file("RSA PRIVATE KEY", pkcs1));

        assertThatCode(() -> node.checkFor(HOST)).doesNotThrowAnyException();
        SslHandler called = node.accept(ALLOCATOR);
        TlsContexts.handshake(node.dial(ALLOCATOR, HOST, 0), called);
        assertThat(called.handshakeFuture().isSuccess()).isTrue();
    }

    private static SslHandler accepted(SslHandler caller, SslHandler called) {
        assertThatCode(() -> TlsContexts.handshake(caller, called)).doesNotThrowAnyException();
        return called;
    }

    private static KeyPair keys(String type) throws Exception {
        if (type.startsWith("Ed")) {
            return KeyPairGenerator.getInstance(type).generateKeyPair();
        }
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec(type));
        return generator.generateKeyPair();
    }

    private Tls node(KeyPair authority, String type) throws Exception {
        KeyPair own = keys(type);
        return node(authority, own, file("PRIVATE KEY", own.getPrivate().getEncoded()));
    }

    private Tls node(KeyPair authority, KeyPair own, Path key) throws Exception {
        return new Tls(
                certificate(new X500Name("OU=" + Tls.NODE_UNIT + ",CN=" + HOST), own, authority),
                key,
                certificate(AUTHORITY, authority, authority));
    }

    private Path certificate(X500Name name, KeyPair subject, KeyPair authority) throws Exception {
        Date from = Date.from(Instant.now().minus(Duration.ofDays(1)));
        Date until = Date.from(Instant.now().plus(Duration.ofDays(1)));
        String type = authority.getPrivate() instanceof EdECKey edwards
                ? edwards.getParams().getName()
                : "SHA256withECDSA";
        var signed = new JcaX509v3CertificateBuilder(AUTHORITY, BigInteger.ONE, from, until, name, subject.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(name.equals(AUTHORITY)))
                .build(new JcaContentSignerBuilder(type).build(authority.getPrivate()));
        return file("CERTIFICATE", signed.getEncoded());
    }

    private Path file(String type, byte[] content) throws Exception {
        Path file = Files.createTempFile(folder, "", ".pem");
        try (PemWriter writer = new PemWriter(Files.newBufferedWriter(file))) {
            writer.writeObject(new PemObject(type, content));
        }
        return file;
    }
}
