package io.twinlog.client.socket;

import io.twinlog.client.port.Link;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.ReplyCodec;
import io.twinlog.protocol.wire.Wire;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A TCP connection that writes all the requests of one pass of its loop at once. */
final class SocketLink implements Link {
    /** Past this, the node has stopped reading and a new connection does better than a longer queue. */
    private static final int MOST_QUEUED_BYTES = 256 << 20;

    private static final int ROOM_BYTES = 256 << 10;
    private static final int GATHERED_BYTES = 4 << 10;

    private final EventLoop loop;
    private final @Nullable SSLContext tls;
    private final Listener listener;
    private FrameWriter filling = new FrameWriter();
    private FrameWriter draining = new FrameWriter();
    /** What is left of the draining writer's bytes. */
    private ByteBuffer unwritten = ByteBuffer.allocate(0);
    /** The start of a frame whose end has not arrived. */
    private @Nullable ByteSink partial;

    private @Nullable InetSocketAddress peer;
    private @Nullable SocketChannel channel;
    private @Nullable SelectionKey key;
    private @Nullable Stream stream;
    private boolean flushPending;
    private long lastCallQueued;
    private long lastCallWritten;
    private long lastCallAnswered;
    private long lastWrittenNanos;
    private boolean owed;
    private boolean closed;

    SocketLink(EventLoop loop, @Nullable SSLContext tls, int magic, Listener listener) {
        filling.addMagic(magic);
        this.loop = loop;
        this.tls = tls;
        this.listener = listener;
    }

    /** Call this first, on a link that begins with {@link Wire#RELAY_MAGIC}. */
    void relayTo(String target) {
        filling.addRelayTarget(target);
    }

    void connect(String address) {
        var unused = Addresses.resolve(address)
                .whenCompleteAsync(
                        (resolved, failure) -> {
                            if (failure == null) {
                                open(resolved);
                            } else {
                                fail(Objects.requireNonNullElse(failure.getCause(), failure));
                            }
                        },
                        task -> loop.execute(() -> loop.openInTurn(task)));
    }

    private void open(InetSocketAddress address) {
        if (closed) {
            return;
        }
        try {
            peer = address;
            channel = SocketChannel.open();
            loop.countSockets(1);
            channel.configureBlocking(false);
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
            key = channel.register(loop.selector, SelectionKey.OP_CONNECT, this);
            channel.connect(address);
            finishConnect(channel);
        } catch (IOException | UnsupportedAddressTypeException e) {
            fail(e);
        }
    }

    private void finishConnect(SocketChannel socket) throws IOException {
        if (socket.finishConnect()) {
            stream = tls == null ? new Stream.Plain(socket) : new TlsStream(socket, tls, Objects.requireNonNull(peer));
            flush();
        }
    }

    /** Whatever goes wrong ends the link, because replies may have been skipped. */
    void onReady(SelectionKey ready) {
        if (closed) {
            ready.cancel();
            return;
        }
        try {
            if (stream == null) {
                finishConnect((SocketChannel) ready.channel());
                return;
            }
            boolean writable = ready.isWritable();
            if (ready.isReadable()) {
                read(stream);
            }
            if (writable && !closed) {
                listener.onProgress();
            }
            // A read may have finished the handshake that held the writes back.
            if (writable || tls != null) {
                flushSoon();
            }
        } catch (IOException | RuntimeException | Error e) {
            fail(e);
        }
    }

    private void read(Stream from) throws IOException {
        do {
            int count = from.read(loop.readBuffer.clear());
            if (count < 0) {
                throw new EOFException("the node closed the connection");
            }
            receive(loop.readBuffer.array(), count);
        } while (!closed && from.hasBufferedInput());
        noteWhetherOwed();
    }

    private void receive(byte[] bytes, int count) {
        ByteSource input = partial == null
                ? new ByteSource(bytes, 0, count)
                : new ByteSource(partial.writeRaw(bytes, 0, count).array(), 0, partial.size());
        int end = input.remaining();
        int delivered = deliverFrames(input);
        if (delivered == end) {
            partial = null;
        } else if (delivered > 0 || partial == null) {
            partial = new ByteSink().writeRaw(input.array(), delivered, end - delivered);
        } else if (!closed) {
            listener.onProgress();
        }
    }

    /** Returns where the first incomplete frame starts. */
    private int deliverFrames(ByteSource input) {
        while (input.remaining() >= Wire.LENGTH_BYTES) {
            int start = input.position();
            int length = Wire.checkFrameLength(input.readInt(), Wire.REPLY_FRAME_BYTES);
            if (length > input.remaining()) {
                return start;
            }
            for (ByteSource frame = input.readSlice(length); frame.hasRemaining() && !closed; ) {
                Reply reply = ReplyCodec.read(frame);
                if (reply instanceof Reply.Done done) {
                    lastCallAnswered = Math.max(lastCallAnswered, done.sequence());
                } else if (reply instanceof Reply.Failed failed) {
                    lastCallAnswered = Math.max(lastCallAnswered, failed.sequence());
                } else if (reply instanceof Reply.Welcome welcome) {
                    Addresses.prefetch(welcome.seatAddresses());
                }
                listener.onReply(reply);
            }
        }
        return input.position();
    }

    @Override
    public void send(Request request) {
        if (!closed) {
            if (request instanceof Request.Call call) {
                lastCallQueued = call.sequence();
            }
            filling.add(request);
            flushSoon();
        }
    }

    /** Only the latest call counts. One that others have overtaken is waiting for something, and may take long. */
    private void noteWhetherOwed() {
        boolean owedNow = !closed && lastCallAnswered < lastCallWritten;
        if (owedNow != owed) {
            owed = owedNow;
            loop.countLinksOwedAnAnswer(owed ? 1 : -1);
        }
    }

    /** Whether it waits for the answer to a call that it wrote after this time, and has little to send. */
    boolean isOwedAnswerSince(long nanos) {
        return owed && lastWrittenNanos - nanos > 0 && filling.size() + unwritten.remaining() < GATHERED_BYTES;
    }

    @Override
    public boolean hasRoom() {
        return filling.size() + unwritten.remaining() < ROOM_BYTES;
    }

    @Override
    public boolean mayBeQueued() {
        return peer == null || stream instanceof TlsStream;
    }

    private void flushSoon() {
        if (!flushPending) {
            flushPending = true;
            loop.flushAfterThisPass(this);
        }
    }

    void flush() {
        flushPending = false;
        if (closed || stream == null || key == null) {
            return;
        }
        try {
            boolean hadRoom = hasRoom();
            boolean socketFull = write(stream);
            lastCallWritten = lastCallQueued;
            lastWrittenNanos = loop.recentNanoTime();
            noteWhetherOwed();
            key.interestOps(socketFull ? SelectionKey.OP_READ | SelectionKey.OP_WRITE : SelectionKey.OP_READ);
            if (filling.size() > MOST_QUEUED_BYTES) {
                throw new IOException("the node has stopped reading");
            }
            if (!hadRoom && hasRoom()) {
                listener.onRoom();
            }
        } catch (IOException e) {
            fail(e);
        }
    }

    private boolean write(Stream to) throws IOException {
        boolean socketFull = to.write(unwritten);
        if (!unwritten.hasRemaining() && filling.size() > 0) {
            FrameWriter filled = filling;
            filling = draining;
            filling.clear();
            draining = filled;
            ByteSink bytes = filled.finish();
            unwritten = ByteBuffer.wrap(bytes.array(), 0, bytes.size());
            socketFull = to.write(unwritten);
        }
        return socketFull;
    }

    private void fail(Throwable cause) {
        if (!closed) {
            closeSocket(false);
            String message = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
            listener.onClosed(
                    cause instanceof MalformedException
                            ? "its reply is not in Twinlog's protocol; check the port and TLS (" + message + ")"
                            : message);
        }
    }

    @Override
    public void close() {
        if (!closed) {
            closeSocket(true);
        }
    }

    private void closeSocket(boolean flushFirst) {
        closed = true;
        if (peer != null && stream == null) {
            Addresses.noteFailure(peer);
        }
        noteWhetherOwed();
        loop.countSockets(channel == null ? 0 : -1);
        try (SocketChannel socket = channel) {
            if (flushFirst && socket != null && stream != null) {
                write(stream);
            }
        } catch (IOException expected) {
            // Nothing that is still queued is relied on: a call with no answer is asked about again.
        }
    }
}
