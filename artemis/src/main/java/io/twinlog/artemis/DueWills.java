package io.twinlog.artemis;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;

/**
 * Asks about all the wills that are due at once. Artemis sends them one by one on one thread, which would wait a round trip for each.
 * An answer from any time after a will fell due is good, since a later return no longer cancels it.
 */
final class DueWills {
    private static final int MOST_AT_ONCE = 4096;

    /** A search that finds few is followed by a pause this many times as long. */
    private static final int PAUSE_FACTOR = 4;

    private record Asked(long disconnectedAt, CompletableFuture<Boolean> answer) {
        boolean holdsFor(MQTTSessionState session) {
            return disconnectedAt == session.getDisconnectedTime() && !answer.isCompletedExceptionally();
        }
    }

    private final Supplier<Collection<MQTTSessionState>> sessions;
    private final Function<MQTTSessionState, CompletableFuture<Boolean>> question;
    private final Cache<MQTTSessionState, Asked> asked =
            Caffeine.newBuilder().weakKeys().build();

    private volatile long nextSearchNanos = System.nanoTime();

    /** @param sessions in the order in which Artemis goes through them */
    DueWills(
            Supplier<Collection<MQTTSessionState>> sessions,
            Function<MQTTSessionState, CompletableFuture<Boolean>> question) {
        this.sessions = sessions;
        this.question = question;
    }

    /** The answer for a session whose will is being sent. */
    CompletableFuture<Boolean> answerFor(MQTTSessionState due) {
        Asked earlier = asked.asMap().remove(due);
        if (earlier != null && earlier.holdsFor(due)) {
            return earlier.answer;
        }
        CompletableFuture<Boolean> answer = question.apply(due);
        askForOthersThan(due);
        return answer;
    }

    private void askForOthersThan(MQTTSessionState first) {
        long start = System.nanoTime();
        if (start - nextSearchNanos < 0) {
            return;
        }
        long now = System.currentTimeMillis();
        List<MQTTSessionState> others = sessions.get().stream()
                .filter(other -> isDue(other, now) && !other.equals(first) && !isAsked(other))
                .limit(MOST_AT_ONCE)
                .toList();
        long end = System.nanoTime();
        nextSearchNanos = end + (others.size() == MOST_AT_ONCE ? 0 : PAUSE_FACTOR * (end - start));
        for (MQTTSessionState other : others) {
            long disconnectedAt = other.getDisconnectedTime();
            if (isDue(other, now)) {
                asked.put(other, new Asked(disconnectedAt, question.apply(other)));
            }
        }
    }

    private boolean isAsked(MQTTSessionState session) {
        Asked earlier = asked.getIfPresent(session);
        return earlier != null && earlier.holdsFor(session);
    }

    /** At the end of its delay, or of its session. */
    private static boolean isDue(MQTTSessionState session, long nowMillis) {
        long delay = session.getWillDelayInterval();
        long expiry = session.getClientSessionExpiryInterval();
        return session.isWill()
                && session.getWillStatus() == MQTTSessionState.WillStatus.NOT_SENT
                && !session.isAttached()
                && session.isFailed()
                && delay > 0
                && session.getDisconnectedTime() + 1000 * (expiry > 0 ? Math.min(delay, expiry) : delay) < nowMillis;
    }
}
