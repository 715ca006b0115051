package io.twinlog.server.security;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** A node's side of TLS. One certificate serves it as a server, and as a client of other nodes. */
public final class Tls {
    /** Only a certificate with this organizational unit is a node's, whatever else the authority has signed. */
    public static final String NODE_UNIT = "twinlog-node";

    /** The name that a node offers by ALPN when it dials another as its peer. */
    public static final String PEER_PROTOCOL = "twinlog/peer";

    /** What it offers instead if it dials with BoringSSL, which can then answer too. It begins with the other name. */
    public static final String USUAL_PEER_PROTOCOL = PEER_PROTOCOL + "/usual-key";

    private final Path certificate;
    private final Path key;
    private final Path authority;
    private final Map<Channel, SSLSession> nodeConnections = new ConcurrentHashMap<>();
    /** The peers with which a handshake of BoringSSL has failed, as it does if they have an unusual key. */
    private final Set<String> needingTheJdk = ConcurrentHashMap.newKeySet();

    private volatile TlsContexts current;

    /** All three files are PEM, the key in PKCS #8. */
    public Tls(Path certificate, Path key, Path authority) throws IOException {
        this.certificate = certificate;
        this.key = key;
        this.authority = authority;
        current = TlsContexts.of(TlsContexts.Pem.read(certificate, key, authority));
    }

    /** Throws, with the cause, unless other nodes would accept this one at the host. */
    public void checkFor(String host) throws IOException {
        current.checkFor(host);
    }

    /** Uses the files as they now are for new connections, and returns whether they had changed. Bad ones change nothing. */
    public boolean reload(String host) throws IOException {
        TlsContexts before = current;
        TlsContexts.Pem pem = TlsContexts.Pem.read(certificate, key, authority);
        if (pem.equals(before.pem())) {
            return false;
        }
        TlsContexts next = TlsContexts.of(pem);
        next.checkFor(host);
        current = next;
        if (!pem.authority().equals(before.pem().authority())) {
            nodeConnections.forEach(this::closeUnlessTrusted);
        }
        return true;
    }

    /** An authority is dropped because a key has leaked, and whoever holds that key may be connected. */
    private void closeUnlessTrusted(Channel channel, SSLSession session) {
        try {
            X509Certificate[] chain = peerChain(session);
            current.trust().checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
        } catch (CertificateException | SSLPeerUnverifiedException distrusted) {
            var _ = channel.close();
        }
    }

    /** When the certificate that is in use stops being accepted. */
    public Instant expires() {
        return current.expires();
    }

    public SslContext forHttp() {
        return current.clients();
    }

    /** For a caller that does not offer {@link #PEER_PROTOCOL}: a client. */
    public SslHandler accept(ByteBufAllocator allocator) {
        TlsContexts used = current;
        return tracked(used.clients().newHandler(allocator), used);
    }

    public SslHandler acceptPeer(ByteBufAllocator allocator) {
        TlsContexts used = current;
        return tracked(used.anyPeers().get().newHandler(allocator), used);
    }

    /** For a caller that offers {@link #USUAL_PEER_PROTOCOL}. */
    public SslHandler acceptUsualPeer(ByteBufAllocator allocator) {
        TlsContexts used = current;
        return tracked(used.peers().newHandler(allocator), used);
    }

    /** As a client, which shows no certificate. */
    public SslHandler dial(ByteBufAllocator allocator, String host, int port) {
        TlsContexts used = current;
        return tracked(used.asClient().get().newHandler(allocator, host, port), used);
    }

    public SslHandler dialPeer(ByteBufAllocator allocator, String host, int port) {
        TlsContexts used = current;
        String peer = host + ":" + port;
        if (used.hasUsualKeys() && !needingTheJdk.contains(peer)) {
            SslHandler usual = new SslHandler(used.asPeer().newEngine(allocator, host, port)) {
                @Override
                public void channelActive(ChannelHandlerContext context) throws Exception {
                    onFailure(this, () -> needingTheJdk.add(peer));
                    super.channelActive(context);
                }
            };
            return tracked(usual, used);
        }
        SslHandler handler = tracked(used.asAnyPeer().get().newHandler(allocator, host, port), used);
        // Then it was not for its key. A dying peer, for one, accepts a connection and never answers.
        onFailure(handler, () -> needingTheJdk.remove(peer));
        SSLParameters parameters = handler.engine().getSSLParameters();
        parameters.setApplicationProtocols(new String[] {PEER_PROTOCOL});
        handler.engine().setSSLParameters(parameters);
        return handler;
    }

    private static void onFailure(SslHandler handler, Runnable action) {
        handler.handshakeFuture().addListener(handshake -> {
            if (!handshake.isSuccess()) {
                action.run();
            }
        });
    }

    /**
     * Joins the start of a record to the next read. Netty would grow the first buffer instead, with new memory from the
     * system, and keep what it has decrypted for sixteen reads.
     */
    private static ByteBuf join(ByteBufAllocator allocator, ByteBuf unread, ByteBuf next) {
        if (!unread.isReadable()) {
            unread.release();
            return next;
        }
        ByteBuf joined = unread;
        if (!unread.isWritable(next.readableBytes())) {
            int bytes =
                    allocator.calculateNewCapacity(unread.readableBytes() + next.readableBytes(), Integer.MAX_VALUE);
            joined = allocator.ioBuffer(bytes).writeBytes(unread);
            unread.release();
        }
        joined.writeBytes(next);
        next.release();
        return joined;
    }

    private SslHandler tracked(SslHandler handler, TlsContexts used) {
        if (!(handler.engine() instanceof ReferenceCountedOpenSslEngine)) {
            handler.setCumulator(Tls::join);
        }
        handler.handshakeFuture().addListener(handshake -> {
            SSLSession session = handler.engine().getSession();
            if (handshake.isSuccess() && isNode(session)) {
                Channel channel = handler.handshakeFuture().getNow();
                nodeConnections.put(channel, session);
                channel.closeFuture().addListener(_ -> nodeConnections.remove(channel));
                if (!used.pem().authority().equals(current.pem().authority())) {
                    closeUnlessTrusted(channel, session);
                }
            }
        });
        return handler;
    }

    public static Instant peerExpiry(SSLSession session) throws SSLPeerUnverifiedException {
        return Arrays.stream(peerChain(session))
                .map(TlsContexts::expiry)
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static X509Certificate[] peerChain(SSLSession session) throws SSLPeerUnverifiedException {
        return Arrays.stream(session.getPeerCertificates())
                .map(X509Certificate.class::cast)
                .toArray(X509Certificate[]::new);
    }

    /** Why a handshake failed. The JDK puts the date of an expired certificate only in the innermost cause. */
    public static String reason(Throwable failure) {
        Throwable cause = failure.getCause();
        if (cause == null) {
            return String.valueOf(failure.getMessage());
        }
        return cause instanceof CertificateExpiredException expired
                ? "the certificate has expired (" + expired.getMessage() + ")"
                : reason(cause);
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
