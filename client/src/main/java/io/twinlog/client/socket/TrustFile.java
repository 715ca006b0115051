package io.twinlog.client.socket;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** A PEM file of authorities, which may change. */
final class TrustFile {
    private static final long REREAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** One content of the file. A resumed session shows no certificate, so each has a context, and thus sessions, of its own. */
    record Trust(byte[] pem, SSLContext context, X509TrustManager manager) {
        static Trust of(byte[] pem) throws IOException, GeneralSecurityException {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(pem))) {
                trusted.setCertificateEntry("authority-" + trusted.size(), certificate);
            }
            if (trusted.size() == 0) {
                throw new CertificateException("it holds no certificate");
            }
            TrustManagerFactory managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            managers.init(trusted);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, managers.getTrustManagers(), null);
            return new Trust(pem, context, (X509TrustManager) managers.getTrustManagers()[0]);
        }

        void check(SSLSession session) throws SSLException {
            Certificate[] chain = session.getPeerCertificates();
            try {
                // TLS 1.3 names no key exchange.
                manager.checkServerTrusted(Arrays.copyOf(chain, chain.length, X509Certificate[].class), "UNKNOWN");
            } catch (CertificateException e) {
                throw new SSLException("the node's certificate is no longer trusted: " + e.getMessage(), e);
            }
        }
    }

    private final Path file;
    private final AtomicBoolean rereading = new AtomicBoolean();
    private volatile Trust last;
    private volatile long readAtNanos = System.nanoTime();

    TrustFile(Path file) throws IOException {
        this.file = file;
        try {
            last = Trust.of(Files.readAllBytes(file));
        } catch (GeneralSecurityException e) {
            throw new IOException(file + " is not a PEM certificate: " + e.getMessage(), e);
        }
    }

    synchronized Trust read() {
        try {
            byte[] pem = Files.readAllBytes(file);
            if (!Arrays.equals(pem, last.pem)) {
                last = Trust.of(pem);
            }
        } catch (IOException | GeneralSecurityException unreadable) {
            // It is being replaced, or was only a passing copy.
        } finally {
            readAtNanos = System.nanoTime();
            rereading.set(false);
        }
        return last;
    }

    /** What was last read. It never waits for the file, but has it read again once a second. */
    Trust recent() {
        if (System.nanoTime() - readAtNanos >= REREAD_NANOS && rereading.compareAndSet(false, true)) {
            SocketDriver.HELPERS.execute(this::read);
        }
        return last;
    }
}
