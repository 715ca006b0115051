package io.twinlog.server.rehearsal;

import io.twinlog.core.node.Node;
import io.twinlog.core.worker.LocalCaller;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import java.util.ArrayList;
import java.util.List;

/** A client's connection to a node on the {@link Stage}. All that it says and hears goes through the wire format. */
final class Caller {
    private static final long CLIENT_ID = 1;

    private final Stage stage;
    private final LocalCaller session;
    private final List<Reply> replies = new ArrayList<>();

    Caller(Stage stage, Node node) {
        this.stage = stage;
        this.session = new LocalCaller(node.workers().getFirst(), replies::add);
    }

    Reply.Attached attach(long attempt) {
        say(new Request.Attach(CLIENT_ID, attempt));
        return await(Reply.Attached.class);
    }

    void say(Request request) {
        session.send(request);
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
}
