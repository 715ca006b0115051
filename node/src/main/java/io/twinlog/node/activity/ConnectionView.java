package io.twinlog.node.activity;

import io.twinlog.transactions.locks.Origin;

/**
 * A client's connection at one moment.
 *
 * @param idleNanos since its last call
 * @param heldBytes what its requests, waiting calls and unread answers take
 */
public record ConnectionView(Origin origin, long ageNanos, long idleNanos, long calls, long work, long heldBytes) {}
