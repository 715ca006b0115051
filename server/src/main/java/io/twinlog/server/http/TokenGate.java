package io.twinlog.server.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import io.twinlog.ports.Authenticator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Holds a request back while its node finds out whether the token is new or wrong. */
final class TokenGate extends ChannelInboundHandlerAdapter {
    static final int LOOK_MILLIS = 20;
    static final int MOST_LOOKS = 100;

    private final RequestDecoder decoder;
    private final Authenticator authenticator;
    /** A head, and its end if it has no body. */
    private final List<Object> held = new ArrayList<>(0);

    TokenGate(RequestDecoder decoder, Authenticator authenticator) {
        this.decoder = decoder;
        this.authenticator = authenticator;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object part) {
        if (!held.isEmpty()) {
            held.add(part);
        } else if (part instanceof HttpRequest head && authenticator.isUnsureOf(Caller.token(head))) {
            held.add(head);
            decoder.pause();
            lookLater(context, Caller.token(head), MOST_LOOKS);
        } else {
            context.fireChannelRead(part);
        }
    }

    private void lookLater(ChannelHandlerContext context, String token, int looks) {
        var _ = context.executor().schedule(() -> look(context, token, looks - 1), LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void look(ChannelHandlerContext context, String token, int looksLeft) {
        if (!context.channel().isActive()) {
            held.forEach(ReferenceCountUtil::release);
            held.clear();
        } else if (looksLeft > 0 && !decoder.isFlooded() && authenticator.isUnsureOf(token)) {
            lookLater(context, token, looksLeft);
        } else {
            decoder.resumeAfter(() -> {
                held.forEach(context::fireChannelRead);
                held.clear();
            });
        }
    }
}
