package io.twinlog.raft;

import java.util.random.RandomGenerator;

/** The world outside one member. None of these may call back into {@link Raft}. */
public interface Host {
    /** A monotonic time. It decides only when things are tried, never whether they are safe. */
    long nowNanos();

    RandomGenerator random();

    void send(Member to, Message message);
}
