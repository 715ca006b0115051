package io.twinlog.peers;

import io.twinlog.protocol.ByteSink;

/**
 * What a {@link FramedClaims} client asks of a server. A request is one of these, then its items. An empty reply is a
 * refusal, and any other starts with a byte.
 */
enum ClaimOperation {
    /** Items: name, profile. */
    PUT_USERS,
    /** Reply: how many this server has. */
    COUNT_USERS,
    /** Items: user, client ID, record, connection ID. Replies: position, old record or nothing. */
    CLAIM,
    /** Replies: key, value. */
    LIST_CLIENTS,
    LIST_CONNECTIONS;

    ByteSink request() {
        return new ByteSink().writeByte(ordinal());
    }
}
