package io.twinlog.protocol;

/** The sizes past which a request is refused. */
public final class Limits {
    public static final int NAME_LENGTH = 128;
    public static final int TABLES = 1024;
    public static final int COLUMNS = 256;
    /** The encoded default of a column that is added. */
    public static final int DEFAULT_BYTES = 1 << 10;

    public static final int KEY_COLUMNS = 16;
    public static final int INDEXES_PER_TABLE = 16;
    /** Encoded, a NUL in a key takes two bytes. An index entry holds its columns and the row's key. */
    public static final int KEY_BYTES = 8 << 10;
    /** The encoded columns outside the key: one MiB, with room for the columns' own headers and a few more. */
    public static final int ROW_BYTES = (1 << 20) + (64 << 10);

    public static final int STEPS = 10_000;
    public static final int NESTING = 32;
    public static final int ARGUMENTS = 65_536;
    public static final int REQUEST_BYTES = 16 << 20;
    /** Rows written by one transaction, old and new images together. */
    public static final int WRITE_BYTES = 16 << 20;
    /** Rows and index entries written by one transaction. */
    public static final int WRITES = 50_000;
    /** Rows read by one request, whether or not they are returned. */
    public static final int READ_ROWS = 100_000;

    public static final int READ_BYTES = 32 << 20;
    /** Arguments, rows found, and values computed or compared by one request, together. */
    public static final int WORKING_BYTES = 64 << 20;

    /** Conditions tested by one request, which nothing can interrupt. They must take well under a lock manager's allowed silence. */
    public static final int CONDITIONS_TESTED = 12_000_000;

    public static final int SCHEMA_BYTES = 2 << 20;
    public static final int REASON_LENGTH = 4096;
    public static final int RESULT_BYTES = 16 << 20;
    /** A scan step returns at most this many rows and about this many bytes, then says that there are more. */
    public static final int SCAN_ROWS = 10_000;

    public static final int SCAN_BYTES = 2 << 20;

    /** A count that was given a limit ends its page at this many rows, or about this many bytes. */
    public static final int COUNT_ROWS = 50_000;

    public static final int COUNT_BYTES = 8 << 20;
    public static final int LOCKS_PER_TRANSACTION = 100_000;
    /** A lock counts as 256 bytes and twice its key. */
    public static final int LOCK_BYTES_PER_TRANSACTION = 32 << 20;

    public static final int PREPARED_PROGRAMS_PER_CONNECTION = 1024;
    public static final int PREPARED_STEPS_PER_CONNECTION = 100_000;

    /** Programs count with the size in which they were sent. One that many connections prepare counts once. */
    public static final int PREPARED_BYTES_PER_NODE = 16 << 20;

    public static final int WATCHES_PER_CONNECTION = 1024;
    public static final int WATCHES_PER_NODE = 32_768;
    public static final int TABLES_PER_WATCH = 256;
    /** Calls that one client may have sent and not yet had answered. */
    public static final int CALLS_IN_FLIGHT = 65_536;
    /** An interactive transaction loses its locks when its client is silent this long, or after its lifetime. */
    public static final int TRANSACTION_IDLE_MS = 2_000;

    public static final int TRANSACTION_LIFETIME_MS = 10_000;
    public static final int CALL_TIMEOUT_MS = 600_000;

    /** How long a node that is not the lock manager keeps a read waiting. After that it is better off there. */
    public static final int READ_PATIENCE_MS = 500;

    /** How long a request that came with a key is remembered, and how many characters the key may have. */
    public static final int REQUEST_KEY_TTL_MS = 300_000;

    public static final int REQUEST_KEY_LENGTH = 255;

    /** The results of such a request, which are kept in one row. */
    public static final int KEPT_RESULT_BYTES = (1 << 20) + (32 << 10);

    /** A hundred years. */
    public static final long ROW_MAX_TTL_MS = 36_525L * 86_400_000;

    public static final int LEASE_MIN_TTL_MS = 200;
    public static final int LEASE_MAX_TTL_MS = 86_400_000;
    public static final int LEASES = 100_000;

    private Limits() {}
}
