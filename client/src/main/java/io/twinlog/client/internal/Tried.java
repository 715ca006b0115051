package io.twinlog.client.internal;

import org.jspecify.annotations.Nullable;

/**
 * The nodes that have failed one read or watch in its present round. A node is avoided only briefly after a refusal, so without
 * this a few that always refuse could take turns for ever.
 */
record Tried(@Nullable KnownNode latest, @Nullable Tried earlier) {
    static final Tried NONE = new Tried(null, null);

    Tried and(KnownNode node) {
        return new Tried(node, this);
    }

    boolean has(KnownNode node) {
        return node == latest || (earlier != null && earlier.has(node));
    }
}
