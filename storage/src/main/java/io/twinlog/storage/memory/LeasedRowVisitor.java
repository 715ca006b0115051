package io.twinlog.storage.memory;

/** Receives the rows of a lease. It must not change any table. */
@FunctionalInterface
public interface LeasedRowVisitor {
    /** Takes one row and about its size, and returns false to stop. */
    boolean visit(MemoryTable table, byte[] key, int bytes);
}
