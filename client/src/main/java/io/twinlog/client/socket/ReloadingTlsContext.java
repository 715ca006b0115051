package io.twinlog.client.socket;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyManagementException;
import java.security.SecureRandom;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/** Hands each new connection to the context for what a {@link TrustFile} holds at that moment. */
public final class ReloadingTlsContext extends SSLContext {
    final TrustFile file;

    private ReloadingTlsContext(TrustFile file) {
        super(new Spi(file), file.recent().context().getProvider(), "TLS");
        this.file = file;
    }

    public static SSLContext of(Path pem) throws IOException {
        return new ReloadingTlsContext(new TrustFile(pem));
    }

    private static final class Spi extends SSLContextSpi {
        private final TrustFile file;

        Spi(TrustFile file) {
            this.file = file;
        }

        private SSLContext current() {
            return file.read().context();
        }

        @Override
        protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random)
                throws KeyManagementException {
            throw new KeyManagementException("this context takes its trust from a file");
        }

        @Override
        protected SSLSocketFactory engineGetSocketFactory() {
            return new Sockets(file);
        }

        @Override
        protected SSLServerSocketFactory engineGetServerSocketFactory() {
            return current().getServerSocketFactory();
        }

        @Override
        protected SSLEngine engineCreateSSLEngine() {
            return current().createSSLEngine();
        }

        @Override
        protected SSLEngine engineCreateSSLEngine(String host, int port) {
            return current().createSSLEngine(host, port);
        }

        @Override
        protected SSLSessionContext engineGetServerSessionContext() {
            return current().getServerSessionContext();
        }

        @Override
        protected SSLSessionContext engineGetClientSessionContext() {
            return current().getClientSessionContext();
        }
    }

    private static final class Sockets extends SSLSocketFactory {
        private final TrustFile file;

        Sockets(TrustFile file) {
            this.file = file;
        }

        private SSLSocketFactory current() {
            return file.read().context().getSocketFactory();
        }

        @Override
        public String[] getDefaultCipherSuites() {
            return current().getDefaultCipherSuites();
        }

        @Override
        public String[] getSupportedCipherSuites() {
            return current().getSupportedCipherSuites();
        }

        @Override
        public Socket createSocket() throws IOException {
            return current().createSocket();
        }

        @Override
        public Socket createSocket(Socket plain, String host, int port, boolean autoClose) throws IOException {
            return current().createSocket(plain, host, port, autoClose);
        }

        @Override
        public Socket createSocket(String host, int port) throws IOException {
            return current().createSocket(host, port);
        }

        @Override
        public Socket createSocket(String host, int port, InetAddress local, int localPort) throws IOException {
            return current().createSocket(host, port, local, localPort);
        }

        @Override
        public Socket createSocket(InetAddress host, int port) throws IOException {
            return current().createSocket(host, port);
        }

        @Override
        public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) throws IOException {
            return current().createSocket(host, port, local, localPort);
        }
    }
}
