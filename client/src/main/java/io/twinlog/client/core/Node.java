package io.twinlog.client.core;

import io.twinlog.protocol.Reply;
import org.jspecify.annotations.Nullable;

/** What the client knows of one address. */
final class Node {
    final String address;
    /** The application gave this address, so it is never forgotten. */
    final boolean given;

    @Nullable
    Connection connection;
    /** Why the last connection ended, until another is welcomed. */
    @Nullable
    String problem;
    /** Set with the problem if the node turned this client away. */
    Reply.@Nullable Rejected rejection;

    long reconnectAt;
    long avoidForReadsUntil;

    Node(String address, boolean given) {
        this.address = address;
        this.given = given;
    }
}
