package io.twinlog.server.security;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.twinlog.client.Authority;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** A node's side of TLS. One certificate serves it as a server, and as a client of other nodes. */
public final class Tls {
    /** Only a certificate with this organizational unit is a node's, whatever else the authority has signed. */
    public static final String NODE_UNIT = "twinlog-node";

    private static final String PROTOCOL = "TLSv1.3";
    private static final List<String> CIPHERS =
            List.of("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256");

    private final SSLContext clients;
    private final SslContext seat;
    private final SslContext http;
    private final SslContext dialer;

    /** All three files are PEM, the key in PKCS #8. */
    public Tls(Path certificate, Path key, Path authority) throws IOException {
        clients = Authority.trusting(authority);
        seat = build(SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                .trustManager(authority.toFile())
                .clientAuth(ClientAuth.OPTIONAL));
        // HTTP asks for no certificate, or browsers would prompt for one.
        http = build(SslContextBuilder.forServer(certificate.toFile(), key.toFile()));
        dialer = build(SslContextBuilder.forClient()
                .keyManager(certificate.toFile(), key.toFile())
                .trustManager(authority.toFile())
                .endpointIdentificationAlgorithm("HTTPS"));
    }

    private static SslContext build(SslContextBuilder builder) throws IOException {
        return builder.protocols(PROTOCOL).ciphers(CIPHERS).build();
    }

    /** Shakes hands with itself, so that a wrong key, authority, host name or date stops the start and is named. */
    public void checkFor(String host) throws IOException {
        SslHandler caller = dial(ByteBufAllocator.DEFAULT, host, 0);
        EmbeddedChannel server = new EmbeddedChannel(accept(ByteBufAllocator.DEFAULT));
        EmbeddedChannel client = new EmbeddedChannel(caller);
        try {
            while (carry(client, server) || carry(server, client)) {}
        } catch (DecoderException e) {
            throw new IOException(
                    "other nodes would not accept --tls-cert and --tls-key for " + host + ": " + e.getMessage(), e);
        }
        if (!isNode(caller.engine().getSession())) {
            throw new IOException("--tls-cert is no node's certificate: its subject lacks OU=" + NODE_UNIT);
        }
    }

    private static boolean carry(EmbeddedChannel from, EmbeddedChannel to) {
        ByteBuf bytes = from.readOutbound();
        if (bytes != null) {
            to.writeInbound(bytes);
        }
        return bytes != null;
    }

    public SSLContext forClients() {
        return clients;
    }

    public SslContext forHttp() {
        return http;
    }

    public SslHandler accept(ByteBufAllocator allocator) {
        return seat.newHandler(allocator);
    }

    public SslHandler dial(ByteBufAllocator allocator, String host, int port) {
        return dialer.newHandler(allocator, host, port);
    }

    /** Whether the other side proved that it holds a node's certificate. */
    public static boolean isNode(SSLSession session) {
        try {
            return isNode(session.getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException e) {
            return false;
        }
    }

    private static boolean isNode(Certificate certificate) {
        try {
            return certificate instanceof X509Certificate x509
                    && new LdapName(x509.getSubjectX500Principal().getName())
                            .getRdns()
                            .contains(new Rdn("OU", NODE_UNIT));
        } catch (InvalidNameException e) {
            return false;
        }
    }
}
