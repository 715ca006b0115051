package io.twinlog.ports;

import io.twinlog.protocol.MalformedException;

/** What carries a session's bytes: a socket, or a queue within the process. Only the session's worker calls it. */
public interface Outlet {
    /** Where the caller is, as an operator is shown it. */
    default String address() {
        return "";
    }

    /** Copies the bytes. They leave with the next {@link #flush}. */
    void write(byte[] bytes, int offset, int length);

    void flush();

    /** What has been written, and is still held in this process. */
    long unsentBytes();

    /** With this many bytes of replies unread, the caller's further calls and its watches wait. */
    default long congestedBytes() {
        return 2 << 20;
    }

    /** How much of a frame that many sessions share it is given at a time. By default it gets only whole frames. */
    default int pieceBytes() {
        return Integer.MAX_VALUE;
    }

    /** Stops or resumes the delivery of the caller's bytes. Those of a read that is under way may still come. */
    void setReading(boolean reading);

    /** The caller's bytes break the format. A close follows. */
    default void onMalformed(MalformedException problem) {}

    /** @param gently whether what has been written should first get a moment to leave */
    void close(boolean gently);
}
