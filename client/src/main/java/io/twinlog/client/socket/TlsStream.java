package io.twinlog.client.socket;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** TLS over a socket that never blocks. The handshake advances through reads and the writes that follow them. */
final class TlsStream implements Stream {
    private static final int RECORDS_PER_BUFFER = 4;
    private static final int LITTLE_BYTES = 2 << 10;

    private final SocketChannel channel;
    private final SSLEngine engine;
    private final int recordBytes;
    /** This buffer and the next are kept ready for filling. They grow with the traffic, so an idle connection holds little. */
    private ByteBuffer received;

    private ByteBuffer unsent;
    private boolean bufferedInput;

    /** Null if the program gave a context of its own. */
    private final @Nullable TrustFile authorities;

    private TrustFile.@Nullable Trust checkedUnder;

    TlsStream(SocketChannel channel, SSLContext context, InetSocketAddress peer) throws SSLException {
        this.channel = channel;
        authorities = context instanceof ReloadingTlsContext reloading ? reloading.file : null;
        checkedUnder = authorities == null ? null : authorities.read();
        engine = (checkedUnder == null ? context : checkedUnder.context())
                .createSSLEngine(peer.getHostString(), peer.getPort());
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        // Without this, any certificate from the same authority would pass for this node's.
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        recordBytes = engine.getSession().getPacketBufferSize();
        received = ByteBuffer.allocate(LITTLE_BYTES);
        // The engine wraps nothing without room for a whole record.
        unsent = ByteBuffer.allocate(LITTLE_BYTES + recordBytes);
        engine.beginHandshake();
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
        checkStillTrusted();
        boolean ended = channel.read(received) < 0;
        received = received.hasRemaining() ? received : grown(received);
        int start = into.position();
        received.flip();
        SSLEngineResult result;
        boolean moved;
        do {
            result = engine.unwrap(received, into);
            moved = runTasks() || result.bytesConsumed() > 0;
            if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
                moved |= !write(ByteBuffer.allocate(0));
            }
        } while (moved && result.getStatus() == SSLEngineResult.Status.OK);
        received.compact();
        bufferedInput = result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW;
        int count = into.position() - start;
        return count == 0 && (ended || engine.isInboundDone()) ? -1 : count;
    }

    @Override
    public boolean write(ByteBuffer from) throws IOException {
        checkStillTrusted();
        unsent = from.remaining() > recordBytes ? grown(unsent) : unsent;
        boolean more = true;
        while (more || unsent.position() > 0) {
            while (more && unsent.remaining() >= recordBytes) {
                more = wrap(from);
            }
            channel.write(unsent.flip());
            boolean full = unsent.hasRemaining();
            unsent.compact();
            if (full) {
                return true;
            }
        }
        return false;
    }

    private ByteBuffer grown(ByteBuffer buffer) {
        int bytes = RECORDS_PER_BUFFER * Math.min(buffer.capacity(), recordBytes);
        return bytes == buffer.capacity() ? buffer : ByteBuffer.allocate(bytes).put(buffer.flip());
    }

    /** An authority is dropped because a key has leaked, and whoever holds that key may be at the other end. */
    private void checkStillTrusted() throws SSLException {
        TrustFile.Trust trust = authorities == null ? null : authorities.recent();
        if (trust != null && !trust.equals(checkedUnder)) {
            trust.check(engine.getSession());
            checkedUnder = trust;
        }
    }

    /** Returns whether another call may produce more. */
    private boolean wrap(ByteBuffer from) throws SSLException {
        if (!from.hasRemaining() && engine.getHandshakeStatus() != HandshakeStatus.NEED_WRAP) {
            return false;
        }
        SSLEngineResult result = engine.wrap(from, unsent);
        if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
            throw new SSLException("the TLS session has ended");
        }
        return runTasks() || result.bytesProduced() > 0;
    }

    private boolean runTasks() {
        boolean ran = false;
        for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
            task.run();
            ran = true;
        }
        return ran;
    }

    @Override
    public boolean hasBufferedInput() {
        return bufferedInput;
    }
}
