package io.twinlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.twinlog.protocol.MalformedException;
import io.twinlog.server.security.Tls;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A connection that this node made. It gives up when what it sends gets no receipt: after a cut, TCP would wait out its
 * back-off, which can be minutes, while a new connection works as soon as the path does.
 */
final class OutgoingPeer extends SimpleChannelInboundHandler<ByteBuf> {
    /** What is sent this long after a receipt is sure to earn the next, even if the two clocks run apart. */
    private static final long RECEIPT_DUE_NANOS = IncomingPeer.RECEIPT_GAP_NANOS * 9 / 8;

    private static final int FLUSH_BYTES = 256 << 10;

    /** These are called on the connection's thread. */
    interface Events {
        void onOpen(OutgoingPeer connection);

        void onEnded(boolean closedByPeer, boolean timedOut);
    }

    private final Channel channel;
    private final PeerHello hello;
    private final EventLoop home;
    private final Events events;
    private final ConnectionTimeouts timeouts;
    private final int earlierTimeouts;
    private final long madeAt;
    private final AtomicLong comingBytes = new AtomicLong();

    private final Deque<ByteBuf> waiting = new ArrayDeque<>();
    private boolean greeted;
    private boolean abandoned;
    private long receiptAt;
    private long owedSince;
    private @Nullable Future<?> giveUp;

    /**
     * @param home the thread that writes to it once it is open
     * @param earlierTimeouts how many attempts in a row have had no answer
     */
    OutgoingPeer(
            Channel channel,
            PeerHello hello,
            EventLoop home,
            Events events,
            ConnectionTimeouts timeouts,
            int earlierTimeouts) {
        this.timeouts = timeouts;
        this.earlierTimeouts = earlierTimeouts;
        this.channel = channel;
        this.hello = hello;
        this.home = home;
        this.events = events;
        this.madeAt = now();
    }

    private long now() {
        return home.ticker().nanoTime();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        channel.closeFuture().addListener(_ -> onClosed());
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(hello.encode()));
        owedSince = now();
        after(timeouts.helloNanos(earlierTimeouts, channel.pipeline().get(SslHandler.class) != null), this::abandon);
    }

    private void after(long nanos, Runnable action) {
        giveUp = channel.eventLoop().schedule(action, nanos, TimeUnit.NANOSECONDS);
    }

    private void abandonIfOverdue() {
        long left = timeouts.receiptNanos(owedSince) - (now() - owedSince);
        if (left > 0) {
            after(left, this::abandonIfOverdue);
        } else {
            abandon();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf receipts) {
        receiptAt = now();
        timeouts.onReceipt(receiptAt);
        if (giveUp != null) {
            giveUp.cancel(false);
            giveUp = null;
        }
        if (greeted) {
            return;
        }
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls != null && !Tls.isNode(tls.engine().getSession())) {
            throw new MalformedException("its certificate lacks OU=" + Tls.NODE_UNIT);
        }
        int answer = receipts.readUnsignedByte();
        if (answer == PeerHello.TURNED_AWAY) {
            throw new MalformedException(SeatProbe.TURNED_AWAY);
        }
        if (answer != PeerHello.VERSION) {
            throw new MalformedException("it does not speak version " + PeerHello.VERSION + " of the nodes' protocol");
        }
        greeted = true;
        timeouts.onGreeted(owedSince - madeAt, receiptAt - owedSince);
        if (home.inEventLoop()) {
            events.onOpen(this);
        } else {
            Sockets.move(channel, home, () -> events.onOpen(this));
        }
    }

    /**
     * From any thread. It asks the channel, because under TLS no write is reported as done for as long as others keep
     * joining the queue behind it.
     */
    long unsentBytes() {
        return comingBytes.get() + Math.min(channel.bytesBeforeWritable(), Integer.MAX_VALUE);
    }

    /** From any thread: this much is on its way to {@link #write}. */
    void expect(long messageBytes) {
        comingBytes.addAndGet(messageBytes);
    }

    /** Takes over the buffers. */
    void write(List<ByteBuf> buffers, long messageBytes) {
        long framedBytes = 0;
        for (ByteBuf buffer : buffers) {
            framedBytes += buffer.readableBytes();
            waiting.add(buffer);
        }
        comingBytes.addAndGet(framedBytes - messageBytes);
        feedChannel();
        if (giveUp == null && now() - receiptAt >= RECEIPT_DUE_NANOS) {
            owedSince = now();
            after(timeouts.leastReceiptNanos(), this::abandonIfOverdue);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (!waiting.isEmpty()) {
            // This runs as a task, since the event comes in the middle of a write.
            channel.eventLoop().execute(this::feedChannel);
        }
    }

    /** The channel copies and encrypts whatever it is given at once, so it gets only what the socket will soon take. */
    private void feedChannel() {
        while (!waiting.isEmpty() && (channel.isWritable() || !channel.isActive())) {
            long bytes = 0;
            while (!waiting.isEmpty() && bytes < FLUSH_BYTES) {
                bytes += waiting.getFirst().readableBytes();
                var _ = channel.write(waiting.removeFirst());
            }
            channel.flush();
            comingBytes.addAndGet(-bytes);
        }
    }

    private void abandon() {
        abandoned = true;
        timeouts.onTimeout();
        // After a plain close the kernel would go on sending what is queued, in the way of the next connection.
        Sockets.reset(channel);
    }

    void close() {
        Sockets.close(channel);
    }

    private void onClosed() {
        waiting.forEach(ByteBuf::release);
        waiting.clear();
        events.onEnded(greeted && !abandoned, abandoned);
    }
}
