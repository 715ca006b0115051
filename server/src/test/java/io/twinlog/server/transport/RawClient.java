package io.twinlog.server.transport;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.ReplyCodec;
import io.twinlog.protocol.wire.Wire;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;

/** Speaks the wire format over a blocking socket, with none of the client library's good manners. */
final class RawClient implements AutoCloseable {
    final Socket socket;

    private ByteSource frame = new ByteSource(new byte[0]);

    RawClient(int port) throws IOException {
        this(new Socket(InetAddress.getLoopbackAddress(), port));
    }

    RawClient(Socket socket) throws IOException {
        this(socket, Wire.MAGIC);
    }

    RawClient(Socket socket, int magic) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(20_000);
        socket.getOutputStream()
                .write(new FrameWriter().addMagic(magic).finish().toByteArray());
    }

    /** A call that any node hands to its loop. */
    static Request.Call admin(long sequence, int bytes) {
        return new Request.Call(sequence, 1000, 0, null, new Command.Admin("a", "x".repeat(bytes)));
    }

    RawClient hello(String token) throws IOException {
        send(List.of(new Request.Hello(Wire.LOWEST_VERSION, Wire.HIGHEST_VERSION, 0, token)));
        return this;
    }

    void send(List<? extends Request> requests) throws IOException {
        socket.getOutputStream().write(encode(requests));
    }

    static byte[] encode(List<? extends Request> requests) {
        FrameWriter frames = new FrameWriter();
        requests.forEach(frames::add);
        return frames.finish().toByteArray();
    }

    /** Passes over the readings of the clock and the counts of clients, which a node sends unasked. */
    Reply next() throws IOException {
        if (!frame.hasRemaining()) {
            DataInputStream in = new DataInputStream(socket.getInputStream());
            frame = new ByteSource(in.readNBytes(in.readInt()));
        }
        Reply reply = ReplyCodec.read(frame);
        return reply instanceof Reply.Clock
                        || reply instanceof Reply.ClientCount
                        || reply instanceof Reply.Probation
                        || reply instanceof Reply.Credit
                        || reply instanceof Reply.DiskCredit
                ? next()
                : reply;
    }

    boolean closedByNode() throws IOException {
        try {
            return socket.getInputStream().read() < 0;
        } catch (SocketException reset) {
            return true;
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
