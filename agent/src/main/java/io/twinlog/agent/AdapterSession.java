package io.twinlog.agent;

import com.fasterxml.jackson.databind.node.NullNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.twinlog.agent.AdapterLink.Reply;
import io.twinlog.broker.Broker;
import io.twinlog.broker.Connection;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests on one adapter's socket. Its connections are released when it closes. All on the agent's thread. */
final class AdapterSession extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(AdapterSession.class);
    private static final int MOST_LINE_BYTES = 1 << 20;
    private static final long RESTORE_POLL_MILLIS = 250;

    private final Channel channel;
    private final Broker broker;
    private final TicketKey ticketKey;
    private final AdapterLink link;
    private final ReadClock clock;
    private final AdapterDevices devices;
    private final StoredSessions sessions;
    private Future<?> restoreWatch = CompletableFuture.completedFuture(true);

    private AdapterSession(Channel channel, Broker broker, TicketKey ticketKey, OpenConnections everyones) {
        this.channel = channel;
        this.broker = broker;
        this.ticketKey = ticketKey;
        this.link = new AdapterLink(channel, broker);
        this.clock = new ReadClock(channel);
        this.devices = new AdapterDevices(link, broker, ticketKey, everyones);
        this.sessions = new StoredSessions(broker.sessionAudit(), event -> link.onThread(() -> link.out.write(event)));
    }

    static void serve(Channel channel, Broker broker, TicketKey ticketKey, OpenConnections everyones) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.pipeline()
                .addLast(
                        new LineBasedFrameDecoder(MOST_LINE_BYTES, true, true),
                        new AdapterSession(channel, broker, ticketKey, everyones));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf line) {
        if (!line.isReadable()) {
            return;
        }
        Reply reply = null;
        try {
            Input request = Json.parse(ByteBufUtil.getBytes(line));
            reply = link.open(Messages.idOf(request));
            serve(Messages.callOf(request), reply);
        } catch (Failure bad) {
            (reply == null ? link.open(NullNode.instance) : reply)
                    .send(Answers.error("bad_request", null, bad.getMessage()));
        }
        link.pace();
    }

    private void serve(Messages.Call call, Reply reply) {
        switch (call) {
            case Messages.Check(var request) -> devices.check(request, reply);
            case Messages.Take(String admission, var waited) -> devices.take(admission, waited, reply);
            case Messages.Withdraw(String admission, var why) -> {
                boolean isWithdrawn = devices.withdraw(admission, why);
                reply.send(json -> json.writeBooleanField("withdrawn", isWithdrawn));
            }
            case Messages.Open(String client, String user) ->
                link.when(
                        broker.isOpenTo(client, user),
                        isOpen -> reply.send(json -> json.writeBooleanField("open", isOpen)),
                        reply::fail);
            case Messages.Judge(String connection, String stamp, boolean isBare, var others) ->
                ask(
                        connection,
                        reply,
                        held -> CompletableFuture.completedFuture(
                                Answers.judged(held.session().judge(stamp, isBare, others))));
            case Messages.RecordSession(String connection, var others) ->
                ask(
                        connection,
                        reply,
                        held -> recorded(devices.record(held, others))
                                .thenApplyAsync(fields -> withReceipts(fields, connection), link::onThread));
            case Messages.Admit(var request) -> devices.admit(request, clock.longestWait(), reply);
            case Messages.Resume(String ticket, boolean sharesTopics) -> devices.resume(ticket, sharesTopics, reply);
            case Messages.Release(String connection, String receipts, var why) ->
                devices.release(connection, receipts, why, reply);
            case Messages.Discarded(String connection, var others) -> {
                List<String> all =
                        Stream.concat(Stream.of(broker.name()), others.stream()).toList();
                ask(connection, reply, held -> recorded(held.confirmDiscarded(all)));
            }
            case Messages.Will(String client, String user, String login) ->
                link.when(
                        broker.rightsLeftTo(user, login, client),
                        rights -> reply.sendWhenRead(Answers.topics(rights), () -> {}),
                        reply::fail);
            case Messages.Hello(int version) -> {
                devices.setVersion(version);
                greet(reply);
            }
            case Messages.OnSessions request -> link.when(sessions.serve(request), reply::send, reply::fail);
        }
    }

    private static CompletableFuture<Json.Output> recorded(CompletableFuture<?> write) {
        return write.thenApply(_ -> json -> json.writeBooleanField("recorded", true));
    }

    private Json.Output withReceipts(Json.Output fields, String connection) {
        String receipts = devices.lendReceipts(connection);
        return json -> {
            fields.writeTo(json);
            json.writeStringField("receipts", receipts);
        };
    }

    /** Answers a request about the stored session of a connection that this socket holds. */
    private void ask(String connection, Reply reply, Function<Connection, CompletableFuture<Json.Output>> question) {
        // After a pause, its release may be among the lines that are being read.
        link.onThread(() -> {
            Connection held = devices.held(connection).orElse(null);
            if (held == null) {
                reply.send(Answers.error("unavailable", null, "this socket does not hold the connection"));
            } else {
                reply.exempt();
                link.when(CompletableFuture.completedFuture(held).thenCompose(question), reply::send, reply::refuse);
            }
        });
    }

    private void greet(Reply reply) {
        Twinlog db = broker.db();
        long forcedEpoch = db.forcedEpoch();
        stopWatchingForRestore();
        restoreWatch = channel.eventLoop()
                .scheduleWithFixedDelay(
                        () -> {
                            if (!db.equals(broker.db()) || db.forcedEpoch() != forcedEpoch) {
                                stopWatchingForRestore();
                                link.out.write(json -> json.writeStringField("event", "restored"));
                            }
                        },
                        RESTORE_POLL_MILLIS,
                        RESTORE_POLL_MILLIS,
                        TimeUnit.MILLISECONDS);
        link.when(
                ticketKey.origin(),
                origin -> reply.send(json -> {
                    json.writeStringField("broker", broker.name());
                    json.writeStringField("origin", origin);
                }),
                reply::fail);
    }

    private void stopWatchingForRestore() {
        restoreWatch.cancel(false);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            link.onEndOfInput();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        sessions.close();
        stopWatchingForRestore();
        devices.releaseAll();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (error instanceof TooLongFrameException) {
            link.out.write(Answers.answer(
                    NullNode.instance,
                    Answers.error("bad_request", null, "a line may have " + MOST_LINE_BYTES + " bytes")));
            return;
        } else if (!(error instanceof IOException)) {
            LOG.error("An adapter's socket is closed after an error", error);
        }
        var _ = channel.close();
    }
}
