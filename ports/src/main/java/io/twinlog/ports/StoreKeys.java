package io.twinlog.ports;

/** The first byte of a key in the table store says whose it is. */
public final class StoreKeys {
    /** The cluster layer's part of the disk log's state: the applied position, the configuration, the epoch. */
    public static final byte CLUSTER = 0;
    /** The transaction engine's part: the registration, the schema, the outbox, outcomes. */
    public static final byte ENGINE = 1;
    /** Rows and index entries: this byte, the table's id in four bytes, the key. */
    public static final byte ROWS = 2;
    /** The one table whose rows no command names. They are only ever added, as commits are settled. */
    public static final int AUDIT_TRAIL_ID = 4;

    /** The change log, from feature level 5. */
    public static final byte CHANGES = 3;
    /** The store's notes to itself, which differ from node to node and are no part of the replicated state. */
    public static final byte STORE = (byte) 0xff;

    private StoreKeys() {}

    /** What the keys of the engine's outbox begin with. */
    public static byte[] outbox() {
        return new byte[] {ENGINE, 'b'};
    }

    /** It is loaded with the engine's part, but lies outside it, since release 0.5 refuses an unknown key there. */
    public static byte[] disputes() {
        return new byte[] {CLUSTER, 'u'};
    }
}
