package io.twinlog.core.port;

/** Time. No promise about data depends on it; only timeouts and leases do. */
public interface Clock {
    /** Never goes back. Its origin means nothing, but it is not negative. */
    long nowNanos();

    /** Milliseconds since 1970. It may jump. */
    long wallMillis();

    /** The processor time that the calling thread has used, and the pauses for collecting garbage. In a simulation, work takes none. */
    default long workNanos() {
        return 0;
    }
}
