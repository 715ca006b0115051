package io.twinlog.server.locks;

/** A lock that is held, or, if not granted, the place in line of an owner that waits for it. */
public record Lock(LockOwner owner, int tableId, Span span, boolean exclusive, boolean granted) {}
