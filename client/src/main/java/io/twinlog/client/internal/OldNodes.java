package io.twinlog.client.internal;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;

/** Reads the refusals of nodes that speak only an older protocol. Those name their versions nowhere but in the message. */
final class OldNodes {
    private static final String UPGRADE = "upgrade the cluster to 0.7.0 at feature level 6";

    private OldNodes() {}

    /**
     * For a call that is not sent, since its node could not read it.
     *
     * @param mayPass the node is still starting, or another can take the call
     */
    static Reply.Failed refuse(long sequence, String feature, String address, boolean mayPass) {
        return new Reply.Failed(
                sequence,
                0,
                mayPass ? ErrorCode.UNAVAILABLE : ErrorCode.INCOMPATIBLE,
                feature + " needs release 0.8.0 at feature level 7, which the node at " + address
                        + " does not have yet");
    }

    static Reply.Rejected explain(Reply.Rejected refusal) {
        String message = refusal.message();
        if (message.contains(" to 4, and the client ")) {
            // A node of 0.7.0 says this too, until it has learned its cluster's feature level.
            return new Reply.Rejected(
                    ErrorCode.UNAVAILABLE, message + "; it is still starting, or you must " + UPGRADE);
        } else if (message.contains(" to 2, and the client ") || message.contains(" to 3, and the client ")) {
            return new Reply.Rejected(refusal.code(), message + "; " + UPGRADE);
        }
        return refusal;
    }
}
