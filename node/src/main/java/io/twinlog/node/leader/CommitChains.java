package io.twinlog.node.leader;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Finds the callers that make disk commits one after another, even on a client that others use too. A commit that comes
 * just after its client had an answer counts as the next link of that answer's chain.
 */
final class CommitChains {
    /** A chain this long is seldom chance. */
    static final int SERIAL_LENGTH = 3;

    private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private record Chain(int length, long answeredNanos) {}

    /** By client, the oldest answer first. */
    private final SequencedMap<Long, Chain> open = new LinkedHashMap<>();

    /** The length of the chain that a commit would end, up to {@link #SERIAL_LENGTH}. */
    int lengthAt(long clientId, long nowNanos) {
        while (!open.isEmpty() && nowNanos - open.firstEntry().getValue().answeredNanos > PROMPT_NANOS) {
            open.pollFirstEntry();
        }
        Chain chain = open.get(clientId);
        return chain == null ? 1 : Math.min(chain.length + 1, SERIAL_LENGTH);
    }

    void onAnswered(long clientId, int length, long nowNanos) {
        open.putLast(clientId, new Chain(Math.max(length, lengthAt(clientId, nowNanos) - 1), nowNanos));
    }
}
