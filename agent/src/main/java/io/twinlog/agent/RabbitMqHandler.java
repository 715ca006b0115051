package io.twinlog.agent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.twinlog.client.TwinlogException;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * The HTTP of RabbitMQ's {@code rabbitmq_auth_backend_http}. A connection gets one answer, since RabbitMQ would queue other clients'
 * questions on one that was kept alive, behind a login that waits.
 */
final class RabbitMqHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final int MOST_REQUEST_BYTES = 256 << 10;
    private static final Pattern LOOPBACK = Pattern.compile("(localhost|127(\\.\\d+){3}|\\[?::1]?)(:\\d+)?");

    private final RabbitMqRules rules;
    private final boolean isLocal;
    private boolean hasAsked;

    private RabbitMqHandler(RabbitMqRules rules, boolean isLocal) {
        this.rules = rules;
        this.isLocal = isLocal;
    }

    static void serve(Channel channel, RabbitMqRules rules, boolean isLocal) {
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(new HttpDecoderConfig().setMaxInitialLineLength(MOST_REQUEST_BYTES)),
                        new HttpServerKeepAliveHandler(),
                        new HttpObjectAggregator(MOST_REQUEST_BYTES),
                        new RabbitMqHandler(rules, isLocal));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (!hasAsked) {
            hasAsked = true;
            var _ = answer(request).thenAccept(response -> {
                var _ = context.writeAndFlush(response);
            });
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        var _ = context.close();
    }

    private CompletableFuture<FullHttpResponse> answer(FullHttpRequest request) {
        if (request.decoderResult().isFailure()) {
            return refusal(HttpResponseStatus.BAD_REQUEST, "the request is malformed or too long");
        } else if (mayBeFromAWebPage(request)) {
            return refusal(HttpResponseStatus.FORBIDDEN, "name the agent by its loopback address, and send no Origin");
        }
        try {
            QueryStringDecoder uri = new QueryStringDecoder(request.uri());
            String query =
                    request.method().equals(HttpMethod.POST) ? request.content().toString(ISO_8859_1) : uri.rawQuery();
            Form form = Form.parse(query);
            return switch (uri.path()) {
                case "/auth/user" -> verdict(rules.user(form));
                case "/auth/vhost" -> verdict(rules.vhost(form));
                case "/auth/resource" -> verdict(rules.resource(form));
                case "/auth/topic" -> verdict(rules.topic(form));
                default ->
                    refusal(
                            HttpResponseStatus.NOT_FOUND,
                            "the paths are /auth/user, /auth/vhost, /auth/resource and /auth/topic");
            };
        } catch (IllegalArgumentException bad) {
            return refusal(HttpResponseStatus.BAD_REQUEST, String.valueOf(bad.getMessage()));
        }
    }

    /** A page could otherwise guess passwords through the browser of someone on this machine. */
    private boolean mayBeFromAWebPage(FullHttpRequest request) {
        return request.headers().contains(HttpHeaderNames.ORIGIN)
                || (isLocal
                        && !LOOPBACK.matcher(request.headers().get(HttpHeaderNames.HOST, ""))
                                .matches());
    }

    private static CompletableFuture<FullHttpResponse> verdict(CompletableFuture<String> verdict) {
        return verdict.handle((text, error) -> error == null
                ? response(HttpResponseStatus.OK, text)
                : response(
                        HttpResponseStatus.SERVICE_UNAVAILABLE,
                        String.valueOf(TwinlogException.unwrap(error).getMessage())));
    }

    private static CompletableFuture<FullHttpResponse> refusal(HttpResponseStatus status, String why) {
        return CompletableFuture.completedFuture(response(status, why));
    }

    private static FullHttpResponse response(HttpResponseStatus status, String text) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(text.getBytes(UTF_8)));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, "text/plain; charset=utf-8")
                .set("X-Content-Type-Options", "nosniff");
        HttpUtil.setKeepAlive(response, false);
        HttpUtil.setContentLength(response, response.content().readableBytes());
        return response;
    }
}
