package io.twinlog.raft;

import java.util.random.RandomGenerator;

/** The world outside one member. None of these may call back into {@link Raft}. */
public interface RaftHost {
    /** A monotonic time. It decides only when things are tried, never whether they are safe. */
    long nowNanos();

    RandomGenerator random();

    void send(Member to, Message message);

    /** For a small message that need not stay behind the entries that were sent before it. */
    default void sendAhead(Member to, Message message) {
        send(to, message);
    }

    /** Asked whenever this member leads and is about to send. */
    default Flow flow() {
        return Flow.DIRECT;
    }

    /** A leader's heartbeats come at least this often, whatever its own {@link Tuning}, since others may be less patient. */
    default long longestHeartbeatNanos() {
        return Long.MAX_VALUE;
    }

    /** How long a leader may be silent at present, where that follows what the host has seen of its links. */
    default long silenceNanos(Tuning tuning) {
        return tuning.silenceNanos();
    }

    /** The time in which this member hears from a majority. Every wait for answers allows for it. */
    default long roundTripNanos() {
        return 0;
    }

    /** How much later than on quick links a majority's answers may come, if packets are lost on the way. */
    default long latenessNanos() {
        return 0;
    }

    /** How long an answer from the member may take, by its distance and its recent stalls. */
    default long tailNanos(Member member) {
        return 0;
    }

    /** Whether the member is likely to be late for now. It then passes entries on only if no other can. */
    default boolean isBusy(Member member) {
        return false;
    }

    /** Only for tests to know that this rare path has run. */
    default void onReadRoundRepeated() {}

    /** Members with the same answer are close to each other. */
    default String rackOf(Member member) {
        return "";
    }
}
