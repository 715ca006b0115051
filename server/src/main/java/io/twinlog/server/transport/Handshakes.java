package io.twinlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.EventExecutor;
import io.twinlog.server.security.Tls;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The TLS handshakes of one accepting thread. Other nodes have a queue of their own, so no crowd of clients delays them. */
final class Handshakes {
    static final int MOST_OF_CLIENTS = 512;
    private static final int MOST_OF_PEERS = 256;
    private static final long CLIENT_STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int RECORD_HEADER_BYTES = 5;
    private static final int HANDSHAKE_RECORD = 22;
    private static final int MOST_HELD_BYTES = 2 << 10;

    private final EventExecutor thread;
    private final Tls tls;
    private final HandshakeQueue clients;
    private final HandshakeQueue peers;

    Handshakes(EventExecutor thread, Tls tls, int threads) {
        this.thread = thread;
        this.tls = tls;
        clients = new HandshakeQueue(thread, Math.ceilDiv(MOST_OF_CLIENTS, threads), CLIENT_STALL_NANOS);
        // Anybody can ask for this queue, but real peers never fill it. So they need not wait for those that stall.
        peers = new HandshakeQueue(thread, Math.ceilDiv(MOST_OF_PEERS, threads), 0);
    }

    void pace(BackgroundShare share, BooleanSupplier isUrgent) {
        clients.pace(share, isUrgent);
    }

    /** Puts TLS at the head of the pipeline once the other end has sent its ClientHello and its turn has come. */
    void secure(Channel channel, Runnable onBegun) {
        channel.pipeline().addFirst(new ClientHelloReader(onBegun));
    }

    /** From any thread: the other end has said who it is. */
    void onFinished(Channel channel) {
        try {
            thread.execute(() -> {
                clients.remove(channel);
                peers.remove(channel);
            });
        } catch (RejectedExecutionException ended) {
            // The port has closed, so nobody waits for the place.
        }
    }

    /** Whether these bytes are a whole record, or no TLS, or all that is held for one who waits. */
    static boolean isEnoughToBegin(ByteBuf first) {
        int size = first.readableBytes();
        return size >= RECORD_HEADER_BYTES
                && (first.getByte(0) != HANDSHAKE_RECORD
                        || size >= Math.min(MOST_HELD_BYTES, RECORD_HEADER_BYTES + first.getUnsignedShort(3)));
    }

    /** The name only chooses a queue, and proves nothing. So it need not be parsed out of its extension. */
    static boolean asksAsPeer(ByteBuf clientHello) {
        return offers(clientHello, Tls.PEER_PROTOCOL);
    }

    private static boolean offers(ByteBuf clientHello, String protocol) {
        return clientHello.toString(StandardCharsets.ISO_8859_1).contains(protocol);
    }

    private SslHandler answerTo(ByteBuf clientHello, ByteBufAllocator allocator) {
        if (offers(clientHello, Tls.USUAL_PEER_PROTOCOL)) {
            return tls.acceptUsualPeer(allocator);
        }
        return asksAsPeer(clientHello) ? tls.acceptPeer(allocator) : tls.accept(allocator);
    }

    /** Goes on reading while it waits, so that it sees a caller leave. */
    private final class ClientHelloReader extends SimpleChannelInboundHandler<ByteBuf> {
        private final Runnable onBegun;
        private final ByteBuf held = Unpooled.buffer(0);
        private boolean queued;

        ClientHelloReader(Runnable onBegun) {
            this.onBegun = onBegun;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            if (held.readableBytes() >= MOST_HELD_BYTES) {
                // Netty reads on unasked only when the other end has closed.
                Sockets.close(context.channel());
                return;
            }
            held.writeBytes(bytes);
            context.channel().config().setAutoRead(held.readableBytes() < MOST_HELD_BYTES);
            if (!queued && isEnoughToBegin(held)) {
                queued = true;
                (asksAsPeer(held) ? peers : clients).add(context.channel(), () -> begin(context));
            }
        }

        private void begin(ChannelHandlerContext context) {
            onBegun.run();
            context.pipeline().replace(this, null, answerTo(held, context.alloc()));
            context.channel().config().setAutoRead(true);
            context.pipeline().fireChannelRead(held).fireChannelReadComplete();
        }
    }
}
