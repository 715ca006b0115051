package io.twinlog.core.integrity;

import java.util.function.Supplier;

/** The lock manager's way of putting a mark in the memory log. */
public interface MarkWriter {
    /**
     * Returns false if this node is not the lock manager.
     *
     * @param atTail makes the mark, while the memory tables are exactly as they will be after its entry
     * @param committed runs when that entry is committed, or never
     */
    boolean mark(Supplier<byte[]> atTail, Runnable committed);
}
