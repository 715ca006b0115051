package io.twinlog.broker;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The new logins that wait for their users' rows, in the order of their deadlines, so that one timer serves them all. While Twinlog
 * answers other reads, a login is only queued in its own broker. A refusal would have its device connect again, and add to that queue.
 */
final class ReadDeadlines {
    /** No login waits for more than this many timeouts. */
    private static final int MOST_TIMEOUTS = 6;

    private record Waiting(Login login, long since) {}

    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private final long timeoutNanos;
    private long lastAnswer;

    ReadDeadlines(Duration timeout, long now) {
        this.timeoutNanos = timeout.toNanos();
        this.lastAnswer = now;
    }

    void add(Login login, long now) {
        waiting.add(new Waiting(login, now));
    }

    void onAnswer(long now) {
        lastAnswer = now;
    }

    /** Gives each login that is overdue, and returns the time until the next may be. */
    Optional<Duration> takeOverdue(long now, Consumer<Login> overdue) {
        for (Waiting first = waiting.peek(); first != null; first = waiting.peek()) {
            long waited = now - first.since;
            long left =
                    Math.min(timeoutNanos - Math.min(waited, now - lastAnswer), MOST_TIMEOUTS * timeoutNanos - waited);
            if (first.login.firstRead.isDone()) {
                waiting.remove();
            } else if (left <= 0) {
                overdue.accept(waiting.remove().login);
            } else {
                return Optional.of(Duration.ofNanos(left));
            }
        }
        return Optional.empty();
    }
}
