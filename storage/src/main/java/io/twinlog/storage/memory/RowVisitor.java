package io.twinlog.storage.memory;

/** Receives the rows of a scan. It must not change the table. */
@FunctionalInterface
public interface RowVisitor {
    /**
     * Takes one row, and returns false to stop the scan.
     *
     * @param row the key at 0 and the value after it, in an array that is reused for the next row
     */
    boolean visit(byte[] row, int keyLength, int valueLength);
}
