package io.twinlog.registry;

/** Why a connection no longer has its client ID. */
public enum Loss {
    /** A later admission took the ID, on this broker or another. Or it only {@linkplain Arrival#admitIfFreeAsync seemed free}. */
    DISPLACED,
    /** The registry or its client was closed, or the client's embedded node has ended. */
    CLOSED,
    /** The registry cannot keep the ID, and no retry would help: its rights were revoked, or your own steps failed. */
    FAILED
}
