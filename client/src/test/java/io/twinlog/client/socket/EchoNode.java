package io.twinlog.client.socket;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.RequestDecoder;
import io.twinlog.protocol.wire.Wire;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import javax.net.ServerSocketFactory;

/** A stand-in for a lock manager on real sockets, which answers each transaction with its arguments. */
final class EchoNode implements AutoCloseable {
    final LongAdder frames = new LongAdder();
    /** Completes when a connection has ended. */
    final CompletableFuture<Boolean> firstEnd = new CompletableFuture<>();
    /** The most bytes in one write. */
    volatile int writeBytes = Integer.MAX_VALUE;

    private final ServerSocket server;

    EchoNode(ServerSocketFactory sockets) throws IOException {
        server = sockets.createServerSocket(0, 2048, InetAddress.getLoopbackAddress());
        inBackground(() -> {
            while (!server.isClosed()) {
                Socket socket = server.accept();
                inBackground(() -> serve(socket));
            }
        });
    }

    int port() {
        return server.getLocalPort();
    }

    String address() {
        return "127.0.0.1:" + port();
    }

    private void serve(Socket socket) throws IOException {
        try (socket) {
            socket.setTcpNoDelay(true);
            DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 17));

            FrameWriter replies = new FrameWriter();
            boolean open = in.readInt() == Wire.MAGIC;
            while (open) {
                byte[] frame = new byte[Wire.checkFrameLength(in.readInt(), Wire.REQUEST_FRAME_BYTES)];
                in.readFully(frame);
                frames.increment();
                for (ByteSource requests = new ByteSource(frame); requests.hasRemaining(); ) {
                    answer(RequestDecoder.read(requests), replies);
                }
                ByteSink bytes = replies.finish();
                for (int at = 0, length; at < bytes.size(); at += length) {
                    length = Math.min(writeBytes, bytes.size() - at);
                    socket.getOutputStream().write(bytes.array(), at, length);
                }
                replies.clear();
                open = !server.isClosed();
            }
        } finally {
            firstEnd.complete(true);
        }
    }

    private void answer(Request request, FrameWriter replies) {
        if (request instanceof Request.Call call) {
            replies.add(
                    new Reply.Done(call.sequence(), 1, call.sequence(), ((Command.Run) call.command()).arguments()));
        } else if (request instanceof Request.Hello) {
            replies.add(new Reply.Welcome(Wire.HIGHEST_VERSION, 7, "echo", List.of()));
        } else if (request instanceof Request.Attach attach) {
            replies.add(new Reply.Attached(attach.attempt(), 1, new Version(1, 1), 1));
        } else if (request instanceof Request.Ping) {
            replies.add(new Reply.Pong(1, 1));
        }
    }

    private interface SocketWork {
        void run() throws IOException;
    }

    private static void inBackground(SocketWork work) {
        Thread thread = new Thread(() -> {
            try {
                work.run();
            } catch (IOException expected) {
                // Every connection ends this way.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
