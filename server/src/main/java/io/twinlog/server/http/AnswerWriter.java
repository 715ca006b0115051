package io.twinlog.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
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
import io.netty.util.ReferenceCountUtil;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.WatchLines;
import io.twinlog.transactions.admission.MemoryPool;
import io.twinlog.transactions.admission.Permit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one connection's answers. A short one is written at once. A long one, or a watch, is written a piece at a time by
 * a virtual thread, which makes each piece only when the socket has taken the last.
 */
final class AnswerWriter {
    private static final Logger LOG = LoggerFactory.getLogger(AnswerWriter.class);
    /** Beside its piece: the JSON writer's buffers and the thread's stack. */
    private static final int WRITER_BYTES = 24 << 10;

    private static final Map<String, String> WATCH_HEADERS =
            Map.of("content-type", "application/x-ndjson", "cache-control", "no-store", "x-accel-buffering", "no");

    private final Channel channel;
    private final MemoryPool pool;
    private final MemoryPool.Account account;
    private final Permit.Place beside;
    private final Function<Failure, HttpAnswer.Whole> refusals;
    private int unfinishedWrites;
    private long bytesWritten;

    AnswerWriter(Channel channel, MemoryPool pool, Function<Failure, HttpAnswer.Whole> refusals) {
        this.channel = channel;
        this.pool = pool;
        this.account = pool.newAccount();
        this.beside = pool.beside().newPlace();
        this.refusals = refusals;
    }

    boolean awaitsReader() {
        return unfinishedWrites > 0;
    }

    long bytesWritten() {
        return bytesWritten;
    }

    /** What an answer that holds so much takes while it is written in pieces. */
    static long bytesOfLong(long heldBytes) {
        return heldBytes + BodyChunks.BYTES + WRITER_BYTES;
    }

    /** Whether there is no room to write this answer now. */
    boolean shouldWait(HttpAnswer.Whole answer) {
        if (hasRoom(answer, bytesOfLong(answer.heldBytes()))) {
            return false;
        }
        ByteBuf content = BodyChunks.ifShort(answer.body(), channel.alloc());
        boolean fits = content != null && hasRoom(answer, content.readableBytes());
        ReferenceCountUtil.release(content);
        return !fits;
    }

    /**
     * @param tookRoom whether an {@link AnswerRoom} has been taken for it, so that it must not be refused
     * @param next runs on the connection's thread once the answer has left, unless the connection is then closed
     */
    void send(HttpRequest request, HttpAnswer.Whole answer, boolean tookRoom, boolean keepAlive, Runnable next) {
        ByteBuf content = BodyChunks.ifShort(answer.body(), channel.alloc());
        long bytes = content != null ? content.readableBytes() : bytesOfLong(answer.heldBytes());
        if (!tookRoom && !hasRoom(answer, bytes) && !takeRoomBeside(bytes)) {
            if (content != null) {
                content.release();
            }
            send(request, refusals.apply(noRoomFor(answer)), false, keepAlive, next);
        } else if (content != null) {
            sendShort(request, answer, content, keepAlive, next);
        } else {
            sendLong(request, answer, bytes, keepAlive, next);
        }
    }

    /** A write has committed by now, so its answer may overdraw the pool. An error is never long. */
    private boolean hasRoom(HttpAnswer.Whole answer, long bytes) {
        return answer.status() != 200
                || bytes <= pool.grainBytes()
                || account.hasRoomFor(bytes)
                || (answer.wrote() != null && pool.freeBytes() - bytes > -pool.capacityBytes() / 2);
    }

    /** Watchers that have stopped reading can fill the pool, and the metrics that show it must still get out. */
    private boolean takeRoomBeside(long bytes) {
        boolean taken = bytes <= pool.capacityBytes() / 16 && beside.ask();
        if (!taken) {
            beside.leave();
        }
        return taken;
    }

    private static Failure noRoomFor(HttpAnswer.Whole answer) {
        return answer.wrote() == null
                ? ErrorCode.OVERLOADED.failure("this node has no room for another large answer")
                : ErrorCode.UNKNOWN_OUTCOME.failure(
                        "it committed at version " + answer.wrote() + ", but this node has no room for its results");
    }

    private void sendShort(
            HttpRequest request, HttpAnswer.Whole answer, ByteBuf content, boolean keepAlive, Runnable next) {
        int length = content.readableBytes();
        HttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(answer.status()), content);
        setHeaders(response, request, answer.headers(), keepAlive);
        response.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, length);
        if (request.method().equals(HttpMethod.HEAD)) {
            content.clear();
        }
        write(response, length, written -> end(written.isSuccess() && keepAlive, next));
    }

    private void sendLong(HttpRequest request, HttpAnswer.Whole answer, long bytes, boolean keepAlive, Runnable next) {
        boolean reusable = keepAlive && takesChunks(request);
        HttpResponse head = headOfPieces(request, answer.status(), answer.headers(), reusable);
        if (request.method().equals(HttpMethod.HEAD)) {
            sendHeadAlone(head);
            return;
        }
        account.add(bytes);
        Thread.startVirtualThread(() -> {
            boolean whole = writePieces(head, pieces -> answer.body().accept(pieces));
            account.add(-bytes);
            if (!channel.eventLoop().isShuttingDown()) {
                channel.eventLoop().execute(() -> end(whole && reusable, next));
            }
        });
    }

    /** The connection closes when the source ends, and the other way round. */
    void stream(HttpRequest request, WatchLines source) {
        HttpResponse head = headOfPieces(request, 200, WATCH_HEADERS, false);
        if (request.method().equals(HttpMethod.HEAD)) {
            source.close();
            sendHeadAlone(head);
            return;
        }

        Thread writer = Thread.startVirtualThread(() -> {
            try (source) {
                writePieces(head, pieces -> {
                    while (source.writeNext(pieces)) {
                        pieces.send();
                    }
                });
            } finally {

                var _ = channel.close();
            }
        });
        channel.closeFuture().addListener(_ -> writer.interrupt());
    }

    private interface Body {
        void writeTo(BodyChunks pieces) throws IOException, InterruptedException;
    }

    /** Blocks until all is written. Returns false if the reader has gone. */
    private boolean writePieces(HttpResponse head, Body body) {
        try (BodyChunks pieces =
                new BodyChunks(channel.alloc(), piece -> await(new DefaultHttpContent(piece), piece.readableBytes()))) {
            await(head, 0);
            body.writeTo(pieces);
            pieces.send();
            await(LastHttpContent.EMPTY_LAST_CONTENT, 0);
            return true;
        } catch (IOException | UncheckedIOException | InterruptedException | RejectedExecutionException e) {
            LOG.debug("the reader at {} has gone, or the node is stopping", channel.remoteAddress(), e);
        } catch (RuntimeException bug) {
            LOG.error("could not write an HTTP answer", bug);
        }
        return false;
    }

    /** A reader that has stopped is cut off by the connection's idle timeout, or sooner by {@link StalledConnections}. */
    private void await(HttpObject part, int bytes) throws IOException {
        var sent = channel.newPromise();
        channel.eventLoop()
                .execute(() -> write(part, bytes, written -> {
                    var _ = written.isSuccess() ? sent.trySuccess() : sent.tryFailure(written.cause());
                }));
        if (!sent.awaitUninterruptibly().isSuccess()) {
            throw new IOException("the reader has gone", sent.cause());
        }
    }

    private void write(HttpObject part, int bytes, ChannelFutureListener then) {
        ChannelFuture written = channel.writeAndFlush(part);
        long held = written.isDone() ? 0 : bytes;
        account.add(held);
        unfinishedWrites++;
        written.addListener((ChannelFuture done) -> {
            account.add(-held);
            unfinishedWrites--;
            bytesWritten += bytes;
            then.operationComplete(done);
        });
    }

    private void end(boolean reusable, Runnable next) {
        beside.leave();
        if (reusable) {
            next.run();
        } else {
            var _ = channel.close();
        }
    }

    private void sendHeadAlone(HttpResponse head) {
        beside.leave();
        HttpUtil.setKeepAlive(head, false);
        head.headers().remove(HttpHeaderNames.TRANSFER_ENCODING);
        channel.writeAndFlush(head).addListener(ChannelFutureListener.CLOSE);
    }

    private static boolean takesChunks(HttpRequest request) {
        return !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    }

    private static HttpResponse headOfPieces(
            HttpRequest request, int status, Map<String, String> headers, boolean keepAlive) {
        HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
        setHeaders(head, request, headers, keepAlive);
        HttpUtil.setTransferEncodingChunked(head, takesChunks(request));
        return head;
    }

    private static void setHeaders(
            HttpResponse response, HttpRequest request, Map<String, String> headers, boolean keepAlive) {
        headers.forEach(response.headers()::add);
        HttpUtil.setKeepAlive(
                response.headers(), keepAlive ? request.protocolVersion() : HttpVersion.HTTP_1_1, keepAlive);
    }
}
