package io.twinlog.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.twinlog.server.json.WatchLines;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams an answer of JSON lines. It asks the source for more only when the socket has taken the last. */
final class LineStream {
    private static final Logger LOG = LoggerFactory.getLogger(LineStream.class);

    private LineStream() {}

    static void start(Channel channel, HttpRequest request, WatchLines source, Capacity capacity) {
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        head.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, "application/x-ndjson")
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store");
        HttpUtil.setKeepAlive(head, false);
        HttpUtil.setTransferEncodingChunked(head, !request.protocolVersion().equals(HttpVersion.HTTP_1_0));
        Thread writer = Thread.startVirtualThread(() -> {
            try (source) {
                boolean more = channel.writeAndFlush(head).await().isSuccess();
                while (more) {
                    more = sendNext(channel, source, capacity);
                }
                channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT).await();
            } catch (InterruptedException e) {
                LOG.debug("the watcher at {} has gone", channel.remoteAddress());
            } catch (RuntimeException e) {
                LOG.warn("a stream over HTTP failed", e);
            } finally {
                var _ = channel.close();
            }
        });
        channel.closeFuture().addListener(_ -> writer.interrupt());
    }

    private static boolean sendNext(Channel channel, WatchLines source, Capacity capacity) throws InterruptedException {
        ByteBuf lines = channel.alloc().directBuffer();
        int held = 0;
        try {
            boolean more = source.writeNext(new ByteBufOutputStream(lines));
            held = lines.readableBytes();
            capacity.hold(held);
            return channel.writeAndFlush(new DefaultHttpContent(lines.retain()))
                            .await()
                            .isSuccess()
                    && more;
        } finally {
            capacity.release(held);
            lines.release();
        }
    }
}
