package io.twinlog.server.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.twinlog.ports.Lane;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.wire.Wire;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A connection that another node made. After its hello it moves to the loop, which reads it. */
final class IncomingPeer extends FrameReader {
    /** Whatever arrives this long after the last receipt gets one, so the sender can tell that the path works. */
    static final long RECEIPT_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** Entries of the memory log and parts of copies up to this size are read into one array, which stays in the processor's cache. */
    private static final int MOST_REUSED_BYTES = 512 << 10;

    private final TcpPeerNetwork peers;
    private final Loop loop;
    private final Runnable onOpen;
    private @Nullable PeerHello hello;
    private long receiptSentAt;
    private byte[] reused = new byte[0];
    private int messageLength;

    IncomingPeer(Channel channel, TcpPeerNetwork peers, Loop loop, Runnable onOpen) {
        super(channel);
        this.peers = peers;
        this.loop = loop;
        this.onOpen = onOpen;
    }

    private boolean onLoop() {
        return loop.events().inEventLoop();
    }

    @Override
    protected boolean admit(int frameLength) {
        if (hello != null && !onLoop()) {
            throw new MalformedException("a node sent a message before its hello was answered");
        }
        Wire.checkFrameLength(frameLength, hello == null ? PeerHello.MAX_BYTES : PeerNetwork.MAX_MESSAGE_BYTES);
        return true;
    }

    @Override
    protected byte[] arrayFor(int frameLength) {
        messageLength = frameLength;
        boolean streams = hello != null && (hello.lane() == Lane.MEMORY_LOG || hello.lane() == Lane.BULK);
        if (!streams || frameLength > MOST_REUSED_BYTES) {
            return new byte[frameLength];
        }
        if (reused.length < frameLength) {
            reused = new byte[Math.min(2 * frameLength, MOST_REUSED_BYTES)];
        }
        return reused;
    }

    @Override
    protected void onFrame(byte[] frame) {
        if (hello == null) {
            greet(PeerHello.decode(frame));
        } else {
            loop.guard(() -> deliver(frame));
        }
    }

    private void deliver(byte[] message) {
        try {
            peers.listener().onMessage(message, messageLength);
        } catch (MalformedException e) {
            channel.pipeline().fireExceptionCaught(e);
        }
    }

    private void greet(PeerHello received) {
        hello = received;
        PeerAdmission admission = peers.admission();
        if (!received.compatible()) {
            answerAndClose(0);
        } else if (!admission.admits(received, channel.pipeline().get(SslHandler.class) != null)) {
            answerAndClose(PeerHello.TURNED_AWAY);
        } else if (received.pass().onlyAsks()) {
            answerAndClose(admission.couldRestart().getAsBoolean() ? PeerHello.VERSION : PeerHello.COULD_NOT_RESTART);
        } else {
            onOpen.run();
            Sockets.move(channel, loop.events(), () -> {
                peers.adopt(received.link(), channel);
                sendReceipt();
            });
        }
    }

    private void answerAndClose(int answer) {
        channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {(byte) answer}))
                .addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (onLoop() && System.nanoTime() - receiptSentAt >= RECEIPT_GAP_NANOS) {
            sendReceipt();
        }
    }

    private void sendReceipt() {
        receiptSentAt = System.nanoTime();
        if (channel.isWritable()) {
            var _ = channel.writeAndFlush(channel.alloc().ioBuffer(1).writeByte(PeerHello.VERSION));
        }
    }
}
