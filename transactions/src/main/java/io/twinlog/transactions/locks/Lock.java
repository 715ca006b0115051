package io.twinlog.transactions.locks;

import org.jspecify.annotations.Nullable;

/** A lock that is held, or, if not granted, the place in line of an owner that waits for it. */
public final class Lock {
    private final LockOwner owner;
    private final int tableId;
    private final Span span;
    private final boolean exclusive;
    private final boolean granted;
    final LockTree node;

    /** Whether it is on one whole key. */
    final boolean isRow;

    /** See {@link Chain}. */
    boolean isPassedOn;

    Chain.@Nullable Write write;

    /** A successor's lock, which goes later, has taken its place in the tree. */
    boolean isReplaced;

    // Its neighbours among the node's locks of the same mode.
    @Nullable
    Lock previous;

    @Nullable
    Lock next;

    Lock(LockOwner owner, LockTable.Need need, boolean granted, LockTree node) {
        this.owner = owner;
        this.tableId = need.tableId();
        this.span = need.span();
        this.exclusive = need.exclusive();
        this.isRow = need.isRow();
        this.granted = granted;
        this.node = node;
    }

    public LockOwner owner() {
        return owner;
    }

    public int tableId() {
        return tableId;
    }

    public Span span() {
        return span;
    }

    public boolean exclusive() {
        return exclusive;
    }

    public boolean granted() {
        return granted;
    }
}
