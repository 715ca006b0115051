package io.twinlog.node.leader;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.transactions.admission.ClientConnection;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the loop keeps for one session. */
public final class ClientLink implements Consumer<Reply> {
    private final ClientConnection connection;
    private final int protocolVersion;

    @Nullable
    ClientState client;

    /** Its latest attach, until that is granted. It is granted only once, since calls sent under it may still be on their way. */
    Request.@Nullable Attach pendingAttach;

    public ClientLink(ClientConnection connection, int protocolVersion) {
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

    public void keepAttach(Request.Attach attach) {
        pendingAttach = attach;
    }

    public Optional<Request.Attach> pendingAttach() {
        return Optional.ofNullable(pendingAttach);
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
