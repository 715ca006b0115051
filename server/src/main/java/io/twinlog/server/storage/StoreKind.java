package io.twinlog.server.storage;

import java.util.Locale;

/** A node's two stores. */
public enum StoreKind {
    /** Has a write-ahead log, and syncs by flushing that. */
    LOG,
    /** Has none, because the disk log is one. It syncs by writing out its memtable. */
    TABLES;

    /** The name of its folder, and in messages. */
    String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
