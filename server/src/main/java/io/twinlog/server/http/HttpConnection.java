package io.twinlog.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.timeout.IdleStateEvent;
import io.twinlog.node.activity.AuditQueue;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.activity.HttpClients;
import io.twinlog.server.http.RequestCollector.Arrival;
import io.twinlog.server.http.RequestCollector.Complete;
import io.twinlog.server.http.RequestCollector.Refused;
import io.twinlog.transactions.admission.Allowance;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one connection's requests one at a time, so that pipelined requests take effect in the order in which they
 * were sent and a connection holds at most one answer. The decoder is paused from a request's end to its answer's.
 */
final class HttpConnection extends SimpleChannelInboundHandler<Arrival> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final long RETRY_MILLIS = 100;

    private enum Stage {
        READING,
        /** The request is whole, and starts once this pass has shown whether the caller has closed. */
        ARRIVED,
        RUNNING,
        ANSWERING,
        WATCHING
    }

    /** What it works with. Each is this connection's own. */
    record Parts(
            HalfClose halfClose,
            RequestDecoder decoder,
            Allowance room,
            AnswerWriter writer,
            HttpClients.Entry listed) {}

    private final Channel channel;
    private final Parts parts;
    private final RequestDispatcher dispatcher;
    private final Gateways gateways;
    private Stage stage = Stage.READING;
    private boolean inputEnded;
    private boolean owesAnswer;

    HttpConnection(Channel channel, Parts parts, RequestDispatcher dispatcher, Gateways gateways) {
        this.channel = channel;
        this.parts = parts;
        this.dispatcher = dispatcher;
        this.gateways = gateways;
        parts.halfClose.onInputEnded(this::onInputEnded);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Arrival arrival) {
        parts.decoder.pause();
        stage = Stage.ARRIVED;
        context.executor().execute(() -> {
            switch (arrival) {
                case Refused refused ->
                    answer(refused.head(), dispatcher.explain(refused.why()), !refused.last(), false, () -> {});
                case Complete request -> parts.halfClose.ifCallerWaits(() -> run(request));
            }
        });
    }

    private void run(Complete request) {
        if (!channel.isActive()) {
            return;
        }
        stage = Stage.RUNNING;
        owesAnswer = true;
        dispatcher.countUnanswered(1);
        dispatch(request);
    }

    private void dispatch(Complete request) {
        Caller caller = new Caller(gateways, request.head(), request.arrivedNanos(), channel::isActive);
        CompletableFuture<HttpAnswer> coming = dispatcher.dispatch(request, caller);
        parts.listed.onRequest(caller.nameIfKnown(), request.arrivedNanos());
        var _ = coming.thenAccept(answer -> {
            if (channel.eventLoop().inEventLoop()) {
                finish(request, answer, caller);
            } else {
                channel.eventLoop().execute(() -> finish(request, answer, caller));
            }
        });
    }

    private void finish(Complete request, HttpAnswer answer, Caller caller) {
        AnswerRoom room = caller.room();
        if (room != null
                && !room.coversWriting()
                && channel.isActive()
                && answer instanceof HttpAnswer.Whole whole
                && parts.writer.shouldWait(whole)) {
            // The request keeps its own room meanwhile, which holds further ones back.
            later(() -> finish(request, answer, caller));
            return;
        } else if (needsRoomOfSlowReaders(answer)) {
            // Nothing counts its results, so they are not kept while that room comes free.
            var _ = dispatcher.slowReaders.close();
            caller.leave();
            later(() -> dispatch(request));
            return;
        }
        parts.room.release();
        answer(request.head(), answer, true, room != null, caller::leave);
        caller.releaseRoom();
        if (stage == Stage.WATCHING || !channel.isActive()) {
            onAnswered();
        }
    }

    private boolean needsRoomOfSlowReaders(HttpAnswer answer) {
        return answer instanceof HttpAnswer.Whole whole
                && whole.isOfRead()
                && !dispatcher.slowReaders.isEmpty()
                && channel.isActive()
                && parts.writer.shouldWait(whole);
    }

    private void later(Runnable step) {
        var _ = channel.eventLoop().schedule(step, RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void onAnswered() {
        if (owesAnswer) {
            owesAnswer = false;
            dispatcher.countUnanswered(-1);
        }
    }

    private void answer(HttpRequest head, HttpAnswer answer, boolean reusable, boolean tookRoom, Runnable onEnded) {
        try {
            switch (answer) {
                case HttpAnswer.Whole whole -> {
                    stage = Stage.ANSWERING;
                    boolean isBadToken = whole.status() == ErrorCode.UNAUTHENTICATED.httpStatus()
                            && !Caller.token(head).isEmpty();
                    CompletableFuture<?> noted = isBadToken ? parts.listed.onBadToken() : AuditQueue.NO_WAIT;
                    onEnded.run();
                    boolean keepAlive =
                            reusable && HttpUtil.isKeepAlive(head) && !dispatcher.drain.closesAfter(head.uri());
                    if (noted.isDone()) {
                        parts.writer.send(head, whole, tookRoom, keepAlive, this::readNext);
                    } else {
                        var _ = noted.thenRunAsync(
                                () -> parts.writer.send(head, whole, tookRoom, keepAlive, this::readNext),
                                channel.eventLoop());
                    }
                }
                case HttpAnswer.Lines lines -> {
                    stage = Stage.WATCHING;
                    channel.closeFuture().addListener(_ -> onEnded.run());
                    parts.writer.stream(head, lines.source().servedBy(dispatcher::isStopping));
                    if (inputEnded) {
                        var _ = channel.close();
                    }
                }
            }
        } catch (RuntimeException bug) {
            LOG.error("could not write an HTTP answer", bug);
            var _ = channel.close();
        }
    }

    private void readNext() {
        onAnswered();
        stage = Stage.READING;
        parts.decoder.resume();
    }

    private void onInputEnded() {
        inputEnded = true;
        parts.decoder.endInput();
        if (stage == Stage.RUNNING) {
            parts.halfClose.ifCallerWaits(() -> {});
        } else if (stage == Stage.WATCHING) {
            var _ = channel.close();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            var _ = context.close();
        }
        context.fireUserEventTriggered(event);
    }

    /** A request that is running holds its memory until it ends. */
    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (stage != Stage.RUNNING) {
            onAnswered();
            parts.room.release();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
        var _ = context.close();
    }
}
