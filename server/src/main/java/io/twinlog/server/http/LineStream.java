package io.twinlog.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.twinlog.server.json.WatchLines;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The body of a watch's answer. A write returns when the socket has taken it, so a slow reader holds one buffer. */
final class LineStream extends OutputStream {
    private static final Logger LOG = LoggerFactory.getLogger(LineStream.class);
    private static final int BUFFER_BYTES = 32 << 10;

    private final Channel channel;

    private LineStream(Channel channel) {
        this.channel = channel;
    }

    static void start(Channel channel, HttpRequest request, WatchLines source) {
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        head.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, "application/x-ndjson")
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store");
        HttpUtil.setKeepAlive(head, false);
        HttpUtil.setTransferEncodingChunked(head, !request.protocolVersion().equals(HttpVersion.HTTP_1_0));
        if (request.method().equals(HttpMethod.HEAD)) {
            source.close();
            head.headers().remove(HttpHeaderNames.TRANSFER_ENCODING);
            channel.writeAndFlush(head).addListener(ChannelFutureListener.CLOSE);
            return;
        }
        Thread writer = Thread.startVirtualThread(() -> new LineStream(channel).stream(head, source));
        channel.closeFuture().addListener(_ -> writer.interrupt());
    }

    private void stream(HttpResponse head, WatchLines source) {
        try (source) {
            send(head);
            OutputStream lines = new BufferedOutputStream(this, BUFFER_BYTES);
            for (boolean more = true; more; lines.flush()) {
                more = source.writeNext(lines);
            }
            send(LastHttpContent.EMPTY_LAST_CONTENT);
        } catch (IOException | InterruptedException e) {
            LOG.debug("the watcher at {} has gone", channel.remoteAddress(), e);
        } finally {
            var _ = channel.close();
        }
    }

    @Override
    public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        send(new DefaultHttpContent(channel.alloc().directBuffer(length).writeBytes(bytes, offset, length)));
    }

    /** A reader that has stopped is cut off by the connection's idle timeout. */
    private void send(HttpObject part) throws IOException {
        ChannelFuture sent = channel.writeAndFlush(part).awaitUninterruptibly();
        if (!sent.isSuccess()) {
            throw new IOException("the reader has gone", sent.cause());
        }
    }
}
