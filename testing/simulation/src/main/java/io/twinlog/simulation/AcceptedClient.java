package io.twinlog.simulation;

import io.twinlog.node.sessions.Session;
import io.twinlog.node.sessions.Worker;
import io.twinlog.ports.Access;
import io.twinlog.ports.Outlet;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.EncodedCall;
import io.twinlog.protocol.wire.EncodedProgram;
import io.twinlog.protocol.wire.ReplyCodec;
import io.twinlog.protocol.wire.RequestDecoder;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.simulation.world.Socket;
import io.twinlog.simulation.world.Task;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's end of a client's connection. */
final class AcceptedClient implements Outlet, Socket.Reader {
    /** A token that begins like this is its caller's name. */
    private static final String NAMED = "caller ";

    private static final Logger LOG = LoggerFactory.getLogger(AcceptedClient.class);

    /** Far less than a real socket holds, so that a short stall is enough to congest it. */
    private static final int SOCKET_BYTES = 1 << 10;

    private final Task task;
    private final Socket socket;
    private final Session session;
    private final List<SimulatedNode.Observer> observers;
    private final FrameReader observedRequests = new FrameReader(Integer.BYTES, Wire.REQUEST_FRAME_BYTES);
    private final FrameReader tracedRequests = new FrameReader(Integer.BYTES, Wire.REQUEST_FRAME_BYTES);
    private final FrameReader tracedReplies = new FrameReader(0, Wire.REPLY_FRAME_BYTES);

    /** What has arrived and the session has not been given, as the kernel would hold it. */
    private final Deque<ByteBuffer> unread = new ArrayDeque<>();

    private long clientId;
    private int magicLeft = Integer.BYTES;
    private boolean reading = true;

    AcceptedClient(Task task, Socket socket, Worker worker, List<SimulatedNode.Observer> observers) {
        this.observers = List.copyOf(observers);
        this.task = task;
        this.socket = socket;
        this.session = worker.open(this, (token, _) -> token.startsWith(NAMED) ? Access.unchecked(token) : Access.OPEN);
        socket.read(this);
    }

    @Override
    public void onBytes(byte[] bytes) {
        if (LOG.isTraceEnabled()) {
            tracedRequests.add(bytes, frame -> trace("from", frame, RequestDecoder::read));
        }
        if (!observers.isEmpty()) {
            observedRequests.add(bytes, this::announceCalls);
        }
        int skipped = Math.min(magicLeft, bytes.length);
        magicLeft -= skipped;
        unread.add(ByteBuffer.wrap(bytes, skipped, bytes.length - skipped));
        deliver();
    }

    private void announceCalls(ByteSource frame) {
        while (frame.hasRemaining()) {
            if (EncodedCall.comesNext(frame)) {
                EncodedCall call = new EncodedCall();
                call.read(frame);
                observers.forEach(observer -> observer.callArrived(task, clientId, call.sequence()));
            } else if (EncodedProgram.comesNext(frame)) {
                var _ = EncodedProgram.read(frame);
            } else if (RequestDecoder.read(frame) instanceof Request.Attach attach) {
                clientId = attach.clientId();
            }
        }
    }

    private void deliver() {
        while (reading && !unread.isEmpty()) {
            ByteBuffer first = unread.getFirst();
            ByteBuffer read = first.slice(first.position(), Math.min(first.remaining(), session.readLimit()));
            first.position(first.position() + read.remaining());
            if (!first.hasRemaining()) {
                unread.removeFirst();
            }
            session.receive(read);
        }
    }

    private <T> void trace(String way, ByteSource frame, Function<ByteSource, T> reader) {
        while (frame.hasRemaining()) {
            try {
                LOG.trace("{} {}: {}", way, socket.peerName(), reader.apply(frame));
            } catch (Failure failure) {
                LOG.trace("{} {}: a request with {}", way, socket.peerName(), failure.getMessage());
            }
        }
    }

    @Override
    public void onClosed() {
        // Before it reports a close, epoll reads what the kernel holds, even if reading has been stopped.
        for (int held = 0; !unread.isEmpty() && held + unread.getFirst().remaining() <= SOCKET_BYTES; ) {
            held += unread.getFirst().remaining();
            session.receive(unread.removeFirst());
        }
        session.onClosed();
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
        if (LOG.isTraceEnabled()) {
            tracedReplies.add(copy, frame -> trace("to", frame, ReplyCodec::read));
        }
        socket.write(copy);
    }

    @Override
    public void flush() {}

    @Override
    public long unsentBytes() {
        return Math.max(0, socket.unsentBytes() - SOCKET_BYTES);
    }

    @Override
    public long congestedBytes() {
        return SOCKET_BYTES;
    }

    @Override
    public int pieceBytes() {
        return SOCKET_BYTES / 4;
    }

    @Override
    public void setReading(boolean wanted) {
        reading = wanted;
        if (wanted) {
            task.deliver(this::deliver);
        }
    }

    @Override
    public void onMalformed(MalformedException problem) {
        LOG.error("A client broke the protocol", problem);
    }

    @Override
    public void close(boolean gently) {
        socket.close();
    }
}
