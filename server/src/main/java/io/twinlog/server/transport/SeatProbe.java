package io.twinlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.twinlog.ports.Lane;
import io.twinlog.server.security.Tls;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Says hello to a seat on a new connection. Old connections outlive the certificates and hashes that opened them. */
public final class SeatProbe extends SimpleChannelInboundHandler<ByteBuf> {
    static final String TURNED_AWAY = "it and this node differ in --root-hash: every node needs the same, or none";

    private static final int TIMEOUT_SECONDS = 3;

    public sealed interface Finding {
        /** @param expires when the seat's certificate does; {@link Instant#MAX} without TLS */
        record Welcome(Instant expires) implements Finding {}

        record Trouble(String reason) implements Finding {}

        record UnknownHost() implements Finding {}

        /** The seat is down or out of reach, or ended the connection without a reason. */
        record NoAnswer() implements Finding {}
    }

    private final PeerHello hello;
    private final CompletableFuture<Finding> finding;

    private SeatProbe(PeerHello hello, CompletableFuture<Finding> finding) {
        this.hello = hello;
        this.finding = finding;
    }

    static CompletableFuture<Finding> run(Dialer dialer, EventLoop thread, String address, PeerHello.Pass pass) {
        long link = ThreadLocalRandom.current().nextLong();
        PeerHello hello = new PeerHello(Lane.BULK, link, pass);
        CompletableFuture<Finding> finding = new CompletableFuture<>();
        dialer.dial(address, thread, _ -> new SeatProbe(hello, finding), result -> {
            if (result != Dialer.Result.ACCEPTED) {
                finding.complete(
                        result == Dialer.Result.UNKNOWN_HOST ? new Finding.UnknownHost() : new Finding.NoAnswer());
            }
        });
        return finding.completeOnTimeout(new Finding.NoAnswer(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        var _ = context.writeAndFlush(Unpooled.wrappedBuffer(hello.encode()));
        var _ = finding.thenRun(() -> Sockets.close(context.channel()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf answer) throws SSLPeerUnverifiedException {
        SslHandler tls = context.pipeline().get(SslHandler.class);
        finding.complete(
                switch (answer.readUnsignedByte()) {
                    case PeerHello.VERSION ->
                        new Finding.Welcome(
                                tls == null
                                        ? Instant.MAX
                                        : Tls.peerExpiry(tls.engine().getSession()));
                    case PeerHello.TURNED_AWAY -> new Finding.Trouble(TURNED_AWAY);
                    case PeerHello.COULD_NOT_RESTART ->
                        new Finding.Trouble("it could not start with the files that it has; its status says why");
                    default -> new Finding.Trouble("it speaks another version of the nodes' protocol");
                });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        finding.complete(
                error.getCause() instanceof SSLHandshakeException refusal
                        ? new Finding.Trouble("TLS with it fails: " + Tls.reason(refusal))
                        : new Finding.NoAnswer());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        finding.complete(new Finding.NoAnswer());
    }
}
