package io.twinlog.cli.crowd;

import io.twinlog.client.Steps;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.ReplyCodec;
import io.twinlog.protocol.wire.Wire;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.List;

/** Speaks the binary protocol with none of the client library's good manners. It reads only when it is told to. */
final class RawCaller {
    private static final int TIMEOUT_MS = 60_000;

    private final Socket socket;
    private ByteSource frame = new ByteSource(new byte[0]);
    private long sequence;

    /** Returns once it has been welcomed. */
    RawCaller(Socket socket, String token, int version) throws IOException {
        this.socket = socket;
        FrameWriter hello = new FrameWriter().addMagic().add(new Request.Hello(Wire.LOWEST_VERSION, version, 0, token));
        sendBytes(hello.finish().toByteArray());
        await(Reply.Welcome.class);
    }

    static boolean isWelcome(Venue venue, String address, String token) {
        try (Socket socket = venue.dial(address)) {
            var _ = new RawCaller(socket, token, Wire.HIGHEST_VERSION);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    RawCaller attach(long clientId) throws IOException {
        send(List.of(new Request.Attach(clientId, 1)));
        await(Reply.Attached.class);
        return this;
    }

    void await(Class<? extends Reply> kind) throws IOException {
        for (Reply reply = read(); !kind.isInstance(reply); reply = read()) {
            if (reply instanceof Reply.Rejected || reply instanceof Reply.Failed) {
                throw new EOFException(reply.toString());
            }
        }
    }

    /** Takes the schema, and from then on drops whatever comes until the socket is closed. */
    void keepReading() throws IOException {
        await(Reply.SchemaChanged.class);
        drain();
    }

    /** From now on it drops whatever comes. */
    void drain() throws IOException {
        frame = new ByteSource(new byte[0]);
        socket.setSoTimeout(0);
        Thread.startVirtualThread(() -> {
            try {
                socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            } catch (IOException _) {
                // The test is over.
            }
        });
    }

    private Reply read() throws IOException {
        if (!frame.hasRemaining()) {
            DataInputStream in = new DataInputStream(socket.getInputStream());
            byte[] bytes = new byte[in.readInt()];
            in.readFully(bytes);
            frame = new ByteSource(bytes);
        }
        return ReplyCodec.read(frame);
    }

    Request.Call call(Command command) {
        return new Request.Call(++sequence, TIMEOUT_MS, 0, null, command);
    }

    Request.Call run(Steps steps) {
        return call(new Command.Run(new Command.ProgramRef(0, steps.toProgram()), new byte[0]));
    }

    Request.Call read(Steps steps) {
        return call(new Command.Read(new Command.ProgramRef(0, steps.toProgram()), new byte[0], false));
    }

    void send(List<? extends Request> requests) throws IOException {
        FrameWriter frames = new FrameWriter();
        requests.forEach(frames::add);
        sendBytes(frames.finish().toByteArray());
    }

    void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }
}
