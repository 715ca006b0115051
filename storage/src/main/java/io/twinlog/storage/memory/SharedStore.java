package io.twinlog.storage.memory;

/** What may be done with a {@link MemoryStore} while other threads use it. */
public interface SharedStore {
    KeyedHash hasher();

    /** Makes a latching or a reading access for one more thread. */
    TableAccess newAccess(TableAccess.Mode mode);

    boolean needsMaintenance();

    long usedBytes();

    long reservedBytes();

    void setCeiling(long reservedBytes);
}
