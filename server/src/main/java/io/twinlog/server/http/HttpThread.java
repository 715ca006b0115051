package io.twinlog.server.http;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.concurrent.Future;
import io.twinlog.server.activity.HttpClients;
import io.twinlog.server.transport.ReadSizes;
import io.twinlog.server.transport.Sockets;
import io.twinlog.transactions.admission.Allowance;
import io.twinlog.transactions.admission.HeapBudget;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/** One thread's connections and clients. A request is read, sent to the cluster and answered on that one thread. */
final class HttpThread {
    /** What all of a node's HTTP threads share. */
    record Shared(
            HeapBudget.Http budget,
            LongPredicate heapHasRoom,
            BrowserGuard guard,
            ConnectionLimit places,
            RequestDispatcher dispatcher,
            HttpClients clients) {}

    private final EventLoop thread;
    private final Shared shared;
    private final Gateways gateways;
    private final StalledConnections stalled;

    HttpThread(EventLoop thread, Shared shared, Gateways gateways) {
        this.thread = thread;
        this.shared = shared;
        this.gateways = gateways;
        this.stalled = new StalledConnections(shared.budget, shared.dispatcher.slowReaders);
        var _ = thread.scheduleWithFixedDelay(
                this::tidy, StalledConnections.LOOK_MILLIS, StalledConnections.LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void tidy() {
        stalled.look();
        gateways.closeIdle();
    }

    void serve(Channel channel) {
        Sockets.limitUnsent(channel);
        HeapBudget.Http budget = shared.budget;
        HalfClose halfClose = new HalfClose();
        RequestDecoder decoder = new RequestDecoder(budget.bodies());
        ReadSizes sizes = new ReadSizes();
        sizes.follow(decoder::readLimit);
        channel.config().setRecvByteBufAllocator(sizes);
        Allowance room = new Allowance(budget.bodies(), budget.largeBody(), shared.heapHasRoom);
        RequestCollector collector = new RequestCollector(decoder, room, this::checkHead);
        AnswerWriter writer = new AnswerWriter(channel, budget.results(), shared.dispatcher::explain);
        HttpConnection.Parts parts =
                new HttpConnection.Parts(halfClose, decoder, room, writer, shared.clients.add(channel));
        channel.pipeline()
                .addLast(halfClose, decoder, new HttpResponseEncoder(), shared.places.watcherOf(channel))
                .addLast(new TokenGate(decoder, gateways.authenticator()), collector)
                .addLast(new HttpConnection(channel, parts, shared.dispatcher, gateways));
        stalled.add(channel, decoder, collector, writer);
    }

    private void checkHead(HttpRequest head) {
        shared.guard.check(head);
        // Only a caller with a credential may make the node hold a body.
        if (HttpUtil.getContentLength(head, 0L) > 0 || HttpUtil.isTransferEncodingChunked(head)) {
            gateways.authenticate(Caller.token(head));
        }
    }

    /** Any thread may call this. */
    Future<?> closeClients() {
        return thread.submit(gateways::closeAll);
    }
}
