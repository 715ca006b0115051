package io.twinlog.peers;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;

/** Byte arrays over a blocking socket, each after its length. */
public final class FramedSocket implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream in;

    public FramedSocket(Socket socket) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
    }

    /** Answers the requests of each connection to this loopback port on a thread of its own. It never returns. */
    static void serve(int port, UnaryOperator<byte[]> answer) throws IOException {
        try (ServerSocket listener = new ServerSocket(port, 1024, InetAddress.getLoopbackAddress())) {
            while (true) {
                Socket socket = listener.accept();
                Thread.ofPlatform().daemon().start(() -> serve(socket, answer));
            }
        }
    }

    private static void serve(Socket socket, UnaryOperator<byte[]> answer) {
        try (FramedSocket client = new FramedSocket(socket)) {
            while (true) {
                client.write(answer.apply(client.read()));
            }
        } catch (IOException gone) {
            // The client has hung up, and nobody is left to tell.
        }
    }

    public byte[] read() throws IOException {
        byte[] frame = new byte[in.readInt()];
        in.readFully(frame);
        return frame;
    }

    public void write(byte[] frame) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + frame.length)
                        .putInt(frame.length)
                        .put(frame)
                        .array());
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
