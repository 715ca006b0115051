package io.twinlog.client.internal;

import io.twinlog.protocol.LinkHealth;
import io.twinlog.protocol.Reply;
import org.jspecify.annotations.Nullable;

/** What the client knows of one address. */
final class KnownNode {
    final String address;
    /** The application gave this address, so it is never forgotten. */
    final boolean given;
    /** It stands for the lock manager, reached through the node at the address, and lasts for one connection. */
    final boolean isDetour;

    final LinkHealth link = new LinkHealth();

    @Nullable
    Connection connection;
    /** Why the last connection ended, until another is welcomed. */
    @Nullable
    String problem;
    /** It is set together with the problem, if the node turned this client away. */
    Reply.@Nullable Rejected rejection;

    /** What it called itself in its last welcome, or empty. */
    String name = "";
    /** Whether it was last found to be at the other site of a pair. It then gets no reads. */
    boolean isAtOtherSite;

    /** When its present problem began. */
    long failingSince;

    long reconnectAt;
    long avoidForReadsUntil;

    KnownNode(String address, boolean given) {
        this(address, given, false);
    }

    static KnownNode detourThrough(KnownNode helper) {
        return new KnownNode(helper.address, false, true);
    }

    private KnownNode(String address, boolean given, boolean isDetour) {
        this.isDetour = isDetour;
        this.address = address;
        this.given = given;
    }
}
