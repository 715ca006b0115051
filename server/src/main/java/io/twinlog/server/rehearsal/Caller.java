package io.twinlog.server.rehearsal;

import io.twinlog.core.node.Node;
import io.twinlog.core.port.Arrival;
import io.twinlog.core.port.ClientConnection;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.ReplyCodec;
import io.twinlog.protocol.wire.RequestDecoder;
import io.twinlog.protocol.wire.RequestEncoder;
import io.twinlog.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A client's connection to a node on the {@link Stage}. All that it says and hears goes through the wire format. */
final class Caller implements ClientConnection {
    private static final long CLIENT_ID = 1;

    private final Stage stage;
    private final Node node;
    private final RequestDecoder decoder = new RequestDecoder();
    private final List<Reply> replies = new ArrayList<>();
    private Function<List<Request>, List<Arrival>> prebuilder = Arrival::plain;

    Caller(Stage stage, Node node) {
        this.stage = stage;
        this.node = node;
        say(new Request.Hello(Wire.LOWEST_VERSION, Wire.HIGHEST_VERSION, 0, ""));
    }

    Reply.Attached attach(long attempt) {
        say(new Request.Attach(CLIENT_ID, attempt));
        return await(Reply.Attached.class);
    }

    void say(Request request) {
        ByteSink frame = new ByteSink();
        RequestEncoder.write(request, frame);
        List<Request> decoded = new ArrayList<>();
        decoder.decode(new ByteSource(frame.toByteArray()), decoded::add, replies::add);
        node.clients().onArrivals(this, prebuilder.apply(decoded));
    }

    <T extends Reply> T await(Class<T> kind) {
        stage.runUntil(() ->
                replies.stream().anyMatch(reply -> kind.isInstance(reply) || reply instanceof Reply.Failed));
        T found = replies.stream()
                .filter(kind::isInstance)
                .map(kind::cast)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("the rehearsal was answered with " + replies));
        replies.clear();
        return found;
    }

    @Override
    public void send(Reply reply) {
        ByteSink frame = new ByteSink();
        ReplyCodec.write(reply, frame);
        replies.add(ReplyCodec.read(new ByteSource(frame.toByteArray())));
    }

    @Override
    public void prebuildWith(Function<List<Request>, List<Arrival>> prebuilder) {
        this.prebuilder = prebuilder;
    }

    @Override
    public boolean congested() {
        return false;
    }

    @Override
    public String principal() {
        return "";
    }

    @Override
    public boolean isAdmin() {
        return false;
    }

    @Override
    public void close() {}
}
