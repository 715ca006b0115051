package io.twinlog.core.port;

/** Time. No promise about data depends on it; only timeouts and leases do. */
public interface Clock {
    /** Never goes back. Its origin means nothing, but it is not negative. */
    long nowNanos();

    /** Milliseconds since 1970. It may jump. */
    long wallMillis();
}
