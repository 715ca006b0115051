package io.twinlog.core.manager;

import io.twinlog.core.callers.ClientConnection;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the loop keeps for one session. */
public final class Link implements Consumer<Reply> {
    private final ClientConnection connection;
    private final int protocolVersion;

    @Nullable
    Client client;

    public Link(ClientConnection connection, int protocolVersion) {
        this.connection = connection;
        this.protocolVersion = protocolVersion;
    }

    public ClientConnection connection() {
        return connection;
    }

    /** The highest that the client speaks. Its welcome may have named a lower one. */
    public int protocolVersion() {
        return protocolVersion;
    }

    @Override
    public void accept(Reply reply) {
        connection.send(reply);
    }

    public void reject(Failure failure) {
        connection.send(new Reply.Rejected(failure.code(), failure.getMessage()));
        connection.close();
    }
}
