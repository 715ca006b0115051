package io.twinlog.simulation;

import io.twinlog.core.port.Arrival;
import io.twinlog.core.port.ClientConnection;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.RequestDecoder;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.simulation.world.Socket;
import io.twinlog.simulation.world.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node's end of a client's connection, through the real wire format. */
final class AcceptedClient implements ClientConnection, Socket.Reader {
    private static final Logger LOG = LoggerFactory.getLogger(AcceptedClient.class);
    /** Far less than a real socket holds, so that a short stall is enough to congest it. */
    private static final int CONGESTED_BYTES = 2 << 10;

    private final Task task;
    private final Socket socket;
    private final Listener node;
    private final FrameReader frames = new FrameReader(Integer.BYTES, Wire.REQUEST_FRAME_BYTES);
    private final RequestDecoder decoder = new RequestDecoder();
    private final FrameWriter writer = new FrameWriter();
    private Function<List<Request>, List<Arrival>> prebuilder = Arrival::plain;

    AcceptedClient(Task task, Socket socket, Listener node) {
        this.task = task;
        this.socket = socket;
        this.node = node;
        socket.read(this);
    }

    @Override
    public void onBytes(byte[] bytes) {
        List<Request> requests = new ArrayList<>();
        frames.add(bytes, frame -> decoder.decode(frame, requests::add, this::send));
        if (!requests.isEmpty()) {
            if (LOG.isTraceEnabled()) {
                requests.forEach(request -> LOG.trace("from {}: {}", socket.peerName(), request));
            }
            node.onArrivals(this, prebuilder.apply(requests));
        }
    }

    @Override
    public void onClosed() {
        node.onClosed(this);
    }

    @Override
    public void send(Reply reply) {
        LOG.trace("to {}: {}", socket.peerName(), reply);
        socket.write(writer.add(reply).finish().toByteArray());
        writer.clear();
    }

    @Override
    public void prebuildWith(Function<List<Request>, List<Arrival>> prebuilder) {
        this.prebuilder = prebuilder;
    }

    @Override
    public boolean congested() {
        return socket.unsentBytes() > CONGESTED_BYTES;
    }

    @Override
    public String principal() {
        return "";
    }

    @Override
    public boolean isAdmin() {
        return true;
    }

    @Override
    public void close() {
        if (socket.isOpen()) {
            socket.close();
            task.deliver(this::onClosed);
        }
    }
}
