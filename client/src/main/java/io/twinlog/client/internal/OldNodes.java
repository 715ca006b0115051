package io.twinlog.client.internal;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;

/** Reads the refusals of nodes that speak only an older protocol. Those name their versions nowhere but in the message. */
final class OldNodes {
    private OldNodes() {}

    static Reply.Rejected explain(Reply.Rejected refusal) {
        String message = refusal.message();
        if (message.contains(" to 2, and the client ")) {
            // A node of 0.5.0 says this too, until it has learned its cluster's feature level.
            return new Reply.Rejected(ErrorCode.UNAVAILABLE, message + "; it is still starting, or older than 0.5.0");
        } else if (message.contains(" to 3, and the client ")) {
            return new Reply.Rejected(refusal.code(), message + "; upgrade the cluster to 0.5.0 or later");
        }
        return refusal;
    }
}
