package io.twinlog.server.security;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;

/**
 * What one reading of a node's certificate, key and authority gives.
 *
 * @param hasUsualKeys whether BoringSSL takes the chain's keys and signatures. If not, the contexts of peers are the JDK's
 * @param anyPeers the JDK's form of {@code peers}, which takes any key from the other end, as {@code asAnyPeer} does
 * @param expires when the certificate does, or the authority that signed it if that is sooner
 */
record TlsContexts(
        Pem pem,
        boolean hasUsualKeys,
        SslContext peers,
        LazyContext anyPeers,
        SslContext clients,
        SslContext asPeer,
        LazyContext asAnyPeer,
        LazyContext asClient,
        X509TrustManager trust,
        Instant expires) {
    private static final Pattern PKCS8 = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)");
    private static final Pattern USUAL_SIGNATURE = Pattern.compile("SHA(256|384|512)with(RSA|ECDSA)");
    private static final String PROTOCOL = "TLSv1.3";
    private static final List<String> CIPHERS =
            List.of("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256");

    /** The text of the three files. */
    record Pem(String certificate, String key, String authority) {
        static Pem read(Path certificate, Path key, Path authority) throws IOException {
            return new Pem(text(certificate), text(key), text(authority));
        }

        private static String text(Path file) throws IOException {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        }

        @Override
        public String toString() {
            return "a certificate, its key and its authority";
        }
    }

    static TlsContexts of(Pem pem) throws IOException {
        List<X509Certificate> chain = certificates(pem.certificate, "--tls-cert");
        List<X509Certificate> authorities = certificates(pem.authority, "--tls-ca");
        try {
            X509TrustManager trust = trusting(authorities);
            KeyManagerFactory keys = keyManagers(privateKey(pem.key, chain.getFirst()), chain);
            SSLContext jdk = SSLContext.getInstance(PROTOCOL);
            jdk.init(keys.getKeyManagers(), new TrustManager[] {trust}, null);
            LazyContext anyPeers = new LazyContext(() -> forPeers(jdk));
            LazyContext asAnyPeer =
                    new LazyContext(() -> build(forDialing(trust).keyManager(keys)));
            // BoringSSL's handshake costs a quarter of the JDK's, and far less while the JDK's code is cold.
            boolean usualKey = OpenSsl.isAvailable() && isUsual(chain.getFirst().getPublicKey());
            boolean usual = usualKey
                    && chain.stream()
                            .allMatch(each -> USUAL_SIGNATURE
                                    .matcher(each.getSigAlgName())
                                    .matches());
            KeyManagerFactory cachedKeys = new OpenSslCachingX509KeyManagerFactory(keys);
            return new TlsContexts(
                    pem,
                    usual,
                    usual
                            ? build(SslContextBuilder.forServer(cachedKeys)
                                    .trustManager(trust)
                                    .clientAuth(ClientAuth.OPTIONAL))
                            : anyPeers.get(),
                    anyPeers,
                    // Clients are asked for no certificate, or browsers would prompt for one. Without a trust manager,
                    // Netty would read all of the JDK's authorities.
                    build(SslContextBuilder.forServer(cachedKeys)
                            .trustManager(trust)
                            .sslProvider(usualKey ? SslProvider.OPENSSL : SslProvider.JDK)),
                    usual ? asUsualPeer(cachedKeys, trust) : asAnyPeer.get(),
                    asAnyPeer,
                    new LazyContext(() -> build(forDialing(trust))),
                    trust,
                    expiry(chain, authorities));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException("--tls-key is no unencrypted PKCS #8 key in PEM: " + e.getMessage(), e);
        }
    }

    private static SslContext asUsualPeer(KeyManagerFactory keys, X509TrustManager trust) throws SSLException {
        SslContext context = build(forDialing(trust)
                .sslProvider(SslProvider.OPENSSL)
                .keyManager(keys)
                .applicationProtocolConfig(new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        Tls.USUAL_PEER_PROTOCOL)));
        // A resumed session would show no certificate, and so could outlive one.
        ((OpenSslSessionContext) context.sessionContext()).setSessionCacheEnabled(false);
        return context;
    }

    private static boolean isUsual(PublicKey key) {
        return key instanceof ECPublicKey curve
                ? curve.getParams().getOrder().bitLength() <= 384
                : key.getAlgorithm().equals("RSA");
    }

    private static SslContextBuilder forDialing(X509TrustManager trust) {
        return SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(trust)
                .endpointIdentificationAlgorithm("HTTPS");
    }

    /** Netty's builder would load all of Bouncy Castle for this, as it would to read any key. That delays a start by a fifth. */
    private static SslContext forPeers(SSLContext context) {
        return new JdkSslContext(
                context,
                false,
                CIPHERS,
                IdentityCipherSuiteFilter.INSTANCE,
                ApplicationProtocolConfig.DISABLED,
                ClientAuth.OPTIONAL,
                new String[] {PROTOCOL},
                false);
    }

    private static PrivateKey privateKey(String pem, X509Certificate certificate)
            throws IOException, GeneralSecurityException {
        Matcher pkcs8 = PKCS8.matcher(pem);
        byte[] encoded = pkcs8.find() ? Base64.getMimeDecoder().decode(pkcs8.group(1)) : olderKey(pem);
        String algorithm = certificate.getPublicKey().getAlgorithm();
        try {
            return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
        } catch (InvalidKeySpecException e) {
            throw new IOException("--tls-key is not the " + algorithm + " key that --tls-cert needs", e);
        }
    }

    /** Converts a key in PKCS #1 or SEC 1, which some tools still write. */
    private static byte[] olderKey(String pem) throws InvalidKeySpecException {
        try (PEMParser parser = new PEMParser(new StringReader(pem))) {
            for (Object item = parser.readObject(); item != null; item = parser.readObject()) {
                if (item instanceof PEMKeyPair pair) {
                    return pair.getPrivateKeyInfo().getEncoded();
                }
            }
        } catch (IOException malformed) {
            throw new InvalidKeySpecException(malformed.getMessage(), malformed);
        }
        throw new InvalidKeySpecException("none was found");
    }

    /** The store never leaves memory, so it is of the type that spends least time on its password. */
    private static KeyManagerFactory keyManagers(PrivateKey key, List<X509Certificate> chain)
            throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("node", key, new char[0], chain.toArray(X509Certificate[]::new));
        KeyManagerFactory managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        managers.init(store, new char[0]);
        return managers;
    }

    private static SslContext build(SslContextBuilder builder) throws SSLException {
        return builder.protocols(PROTOCOL).ciphers(CIPHERS).build();
    }

    private static InputStream stream(String text) {
        return new ByteArrayInputStream(text.getBytes(StandardCharsets.ISO_8859_1));
    }

    private static List<X509Certificate> certificates(String pem, String flag) throws IOException {
        try {
            List<X509Certificate> all =
                    CertificateFactory.getInstance("X.509").generateCertificates(stream(pem)).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (all.isEmpty()) {
                throw new IOException(flag + " holds no certificate");
            }
            return all;
        } catch (CertificateException e) {
            throw new IOException(flag + " is not a PEM certificate: " + e.getMessage(), e);
        }
    }

    private static X509TrustManager trusting(List<X509Certificate> authorities)
            throws IOException, GeneralSecurityException {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        for (X509Certificate authority : authorities) {
            trusted.setCertificateEntry("authority-" + trusted.size(), authority);
        }
        TrustManagerFactory managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        managers.init(trusted);
        return (X509TrustManager) managers.getTrustManagers()[0];
    }

    private static Instant expiry(List<X509Certificate> chain, List<X509Certificate> authorities) {
        Stream<Instant> signer = authorities.stream()
                .filter(authority -> authority
                        .getSubjectX500Principal()
                        .equals(chain.getLast().getIssuerX500Principal()))
                .map(TlsContexts::expiry)
                .max(Comparator.naturalOrder())
                .stream();
        return Stream.concat(chain.stream().map(TlsContexts::expiry), signer)
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    static Instant expiry(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant();
    }

    /** Shakes hands with itself, so that a wrong key, authority, host name or date is found and named. */
    void checkFor(String host) throws IOException {
        SslHandler caller = asPeer.newHandler(ByteBufAllocator.DEFAULT, host, 0);
        try {
            handshake(caller, peers.newHandler(ByteBufAllocator.DEFAULT));
        } catch (DecoderException e) {
            throw new IOException(
                    "other nodes would not accept --tls-cert and --tls-key for " + host + ": " + Tls.reason(e), e);
        }
        if (!Tls.isNode(caller.engine().getSession())) {
            throw new IOException("--tls-cert is no node's certificate: its subject lacks OU=" + Tls.NODE_UNIT);
        }
    }

    /** Runs both ends in memory. */
    static void handshake(SslHandler caller, SslHandler called) {
        EmbeddedChannel server = new EmbeddedChannel(called);
        EmbeddedChannel client = new EmbeddedChannel(caller);
        try {
            while (carry(client, server) || carry(server, client)) {}
        } finally {
            server.releaseOutbound();
            client.releaseOutbound();
        }
    }

    private static boolean carry(EmbeddedChannel from, EmbeddedChannel to) {
        ByteBuf bytes = from.readOutbound();
        if (bytes != null) {
            to.writeInbound(bytes);
        }
        return bytes != null;
    }
}
