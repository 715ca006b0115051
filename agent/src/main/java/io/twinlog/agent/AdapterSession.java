package io.twinlog.agent;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import io.twinlog.broker.Broker;
import io.twinlog.broker.Connection;
import io.twinlog.broker.ConnectionListener;
import io.twinlog.broker.Denied;
import io.twinlog.broker.Resumption;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One adapter's socket, and the connections that were admitted through it. They are released when it closes. All on the agent's thread. */
final class AdapterSession extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(AdapterSession.class);
    private static final int MOST_LINE_BYTES = 1 << 20;

    /** Past this, the socket is not read until some have been answered. */
    private static final int MOST_OPEN_REQUESTS = 4096;

    /** An adapter that leaves more unread is cut off. */
    private static final int MOST_UNREAD_BYTES = 256 << 20;

    private static final long RESTORE_POLL_MILLIS = 250;

    private static final CompletableFuture<Boolean> DONE = CompletableFuture.completedFuture(true);

    private final Channel channel;
    private final Broker broker;
    private final TicketKey ticketKey;
    private final OpenConnections everyones;
    private final LineWriter out;
    private final StoredSessions sessions;
    private final List<Device> devices = new ArrayList<>();
    private Future<?> restoreWatch = DONE;
    private int openRequests;
    private boolean inputHasEnded;

    private AdapterSession(Channel channel, Broker broker, TicketKey ticketKey, OpenConnections everyones) {
        this.channel = channel;
        this.broker = broker;
        this.ticketKey = ticketKey;
        this.everyones = everyones;
        this.out = new LineWriter(channel);
        this.sessions = new StoredSessions(
                broker.sessionAudit(), clientId -> onThread(() -> out.write(Messages.audit(clientId))));
    }

    static void serve(Channel channel, Broker broker, TicketKey ticketKey, OpenConnections everyones) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(0, MOST_UNREAD_BYTES));
        channel.pipeline()
                .addLast(
                        new LineBasedFrameDecoder(MOST_LINE_BYTES, true, true),
                        new AdapterSession(channel, broker, ticketKey, everyones));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf line) {
        if (!line.isReadable()) {
            return;
        } else if (++openRequests == MOST_OPEN_REQUESTS) {
            channel.config().setAutoRead(false);
        }
        JsonNode id = NullNode.instance;
        try {
            Input request = Json.parse(ByteBufUtil.getBytes(line));
            id = Messages.idOf(request);
            serve(id, Messages.callOf(request));
        } catch (Failure bad) {
            answer(id, Messages.error("bad_request", null, bad.getMessage()));
        }
    }

    private void serve(JsonNode id, Messages.Call call) {
        switch (call) {
            case Messages.Admit(var request) ->
                withDevice(id, device -> device.answerWith(broker.admit(request, device), id));
            case Messages.Resume(String ticket) -> withDevice(id, device -> device.resume(ticket, id));
            case Messages.Release(String connection) -> release(id, connection);
            case Messages.Discarded(String connection, var others) -> confirmDiscarded(id, connection, others);
            case Messages.Hello() -> greet(id);
            case Messages.Stored(var clients, boolean isLast) ->
                when(
                        sessions.list(clients, isLast),
                        isComplete -> answer(id, json -> json.writeBooleanField("complete", isComplete)),
                        error -> answer(id, Messages.error("unavailable", null, error.getMessage())));
            case Messages.Audited(String client, boolean isStored) -> {
                sessions.onAnswer(client, isStored);
                answer(id, json -> {});
            }
        }
    }

    private void greet(JsonNode id) {
        Twinlog db = broker.db();
        stopWatchingForRestore();
        restoreWatch = channel.eventLoop()
                .scheduleWithFixedDelay(
                        () -> {
                            if (!db.equals(broker.db())) {
                                stopWatchingForRestore();
                                out.write(json -> json.writeStringField("event", "restored"));
                            }
                        },
                        RESTORE_POLL_MILLIS,
                        RESTORE_POLL_MILLIS,
                        TimeUnit.MILLISECONDS);
        when(
                ticketKey.origin(),
                origin -> answer(id, json -> {
                    json.writeStringField("broker", broker.name());
                    json.writeStringField("origin", origin);
                }),
                error -> answer(id, Messages.error("unavailable", null, error.getMessage())));
    }

    private void stopWatchingForRestore() {
        restoreWatch.cancel(false);
    }

    /** The key comes first, so that nobody is displaced by a connection that then cannot have a ticket. */
    private void withDevice(JsonNode id, Consumer<Device> action) {
        CompletableFuture<Tickets> tickets = ticketKey.tickets();
        if (tickets.state() == CompletableFuture.State.SUCCESS) {
            action.accept(new Device(tickets.resultNow()));
        } else {
            when(tickets, known -> action.accept(new Device(known)), error -> refuse(id, error));
        }
    }

    /** Null unless this socket has been given the connection, and has not released it. */
    private @Nullable Device held(String connection) {
        return everyones.holderOf(connection) instanceof Device device && device.isHeldBy(this) ? device : null;
    }

    private void release(JsonNode id, String connection) {
        Device device = held(connection);
        if (device == null) {
            answer(id, json -> json.writeBooleanField("released", false));
        } else {
            device.release(() -> answer(id, json -> json.writeBooleanField("released", true)));
        }
    }

    private void confirmDiscarded(JsonNode id, String connection, List<String> others) {
        Device device = held(connection);
        Connection admitted = device == null ? null : device.connection;
        if (admitted == null) {
            answer(id, Messages.error("unavailable", null, "this socket does not hold the connection"));
        } else {
            when(
                    admitted.confirmDiscarded(Stream.concat(Stream.of(broker.name()), others.stream())
                            .toList()),
                    _ -> answer(id, json -> json.writeBooleanField("recorded", true)),
                    error -> refuse(id, error));
        }
    }

    private <T> void when(CompletableFuture<T> outcome, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        var _ = outcome.whenComplete((value, error) -> onThread(() -> {
            if (error == null) {
                onSuccess.accept(value);
            } else {
                onFailure.accept(TwinlogException.unwrap(error));
            }
        }));
    }

    private void onThread(Runnable task) {
        if (!channel.eventLoop().isShuttingDown()) {
            channel.eventLoop().execute(task);
        }
    }

    private void refuse(JsonNode id, Throwable error) {
        if (error instanceof Denied denied) {
            answer(id, Messages.error("denied", Json.label(denied.reason()), denied.getMessage()));
        } else {
            broker.noteUnavailable(error);
            answer(id, Messages.error("unavailable", null, error.getMessage()));
        }
    }

    private void answer(JsonNode id, Json.Output fields) {
        out.write(Messages.answer(id, fields));
        if (--openRequests == MOST_OPEN_REQUESTS / 2) {
            channel.config().setAutoRead(true);
        }
        closeIfDone();
    }

    private void closeIfDone() {
        if (inputHasEnded && openRequests == 0) {
            out.flush().addListener(ChannelFutureListener.CLOSE);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputHasEnded = true;
            closeIfDone();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isActive() && !channel.isWritable()) {
            LOG.warn("An adapter has left {} MiB unread, so its socket is closed", MOST_UNREAD_BYTES >> 20);
            var _ = channel.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        sessions.close();
        stopWatchingForRestore();
        for (Device device : List.copyOf(devices)) {
            device.release(() -> {});
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (error instanceof TooLongFrameException) {
            out.write(Messages.answer(
                    NullNode.instance,
                    Messages.error("bad_request", null, "a line may have " + MOST_LINE_BYTES + " bytes")));
            return;
        } else if (!(error instanceof IOException)) {
            LOG.error("An adapter's socket is closed after an error", error);
        }
        var _ = channel.close();
    }

    /** One admission or resumption, from its request to its release. */
    private final class Device implements ConnectionListener, OpenConnections.Holder {
        private final Tickets tickets;
        /** Completes on the agent's thread once the adapter has its answer, so that no event comes first. */
        private CompletableFuture<Boolean> answered = new CompletableFuture<>();

        /** Set from its answer to its release. */
        private @Nullable Connection connection;

        private int indexInDevices;
        private CompletableFuture<?> gone = DONE;
        private String connectionId = "";
        private boolean isClosed;

        Device(Tickets tickets) {
            this.tickets = tickets;
        }

        void resume(String ticket, JsonNode id) {
            Resumption earlier = tickets.redeem(ticket).orElse(null);
            if (earlier == null) {
                answer(
                        id,
                        Messages.error(
                                "denied",
                                "bad_ticket",
                                "this broker's agent did not issue the ticket in this cluster"));
                return;
            }
            connectionId = earlier.standing().connection();
            when(
                    everyones.take(connectionId, this).thenCompose(_ -> broker.resume(earlier, this)),
                    resumed -> accept(resumed, resumed.resumption(), id),
                    error -> {
                        everyones.forget(connectionId, this);
                        onAnswered();
                        refuse(id, error);
                    });
        }

        void answerWith(CompletableFuture<Connection> admission, JsonNode id) {
            when(
                    admission,
                    admitted -> {
                        Resumption resumption = admitted.resumption();
                        connectionId = resumption.standing().connection();
                        var _ = everyones.take(connectionId, this);
                        accept(admitted, resumption, id);
                    },
                    error -> refuse(id, error));
        }

        private void accept(Connection accepted, Resumption resumption, JsonNode id) {
            connection = accepted;
            indexInDevices = devices.size();
            devices.add(this);
            answer(id, Messages.admitted(broker.name(), connectionId, accepted, tickets.issue(resumption)));
            onAnswered();
            if (!channel.isActive()) {
                release(() -> {});
            }
        }

        private void onAnswered() {
            answered.complete(true);
            answered = DONE;
        }

        boolean isHeldBy(AdapterSession session) {
            return connection != null && AdapterSession.this.equals(session);
        }

        /** @param onGone runs once Twinlog has forgotten the connection */
        void release(Runnable onGone) {
            Connection held = connection;
            if (held != null) {
                connection = null;
                Device last = devices.removeLast();
                if (indexInDevices < devices.size()) {
                    last.indexInDevices = indexInDevices;
                    devices.set(indexInDevices, last);
                }
                gone = everyones.release(held);
            }
            var _ = gone.thenRun(() -> onThread(() -> {
                everyones.forget(connectionId, this);
                onGone.run();
            }));
        }

        @Override
        public CompletableFuture<?> giveUp() {
            CompletableFuture<Boolean> givenUp = new CompletableFuture<>();
            var _ = answered.thenRun(() -> release(() -> givenUp.complete(true)));
            return givenUp;
        }

        @Override
        public void onClose(Why why) {
            tell(connection -> {
                isClosed = true;
                out.write(Messages.close(connectionId, connection, why));
            });
        }

        @Override
        public void onChanged() {
            tell(connection -> out.write(Messages.changed(connection, tickets.issue(connection.resumption()))));
        }

        private void tell(Consumer<Connection> event) {
            onThread(() -> {
                var _ = answered.thenRun(() -> {
                    if (connection != null && !isClosed) {
                        event.accept(connection);
                    }
                });
            });
        }
    }
}
