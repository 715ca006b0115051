package io.twinlog.core.manager;

import io.twinlog.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The answers and actions that wait for one entry of the memory log. */
final class HeldAnswers {
    /** Consecutive answers to one caller. They are handed over unread, since they have left the cache by then. */
    private static final class Series {
        final Consumer<Reply> caller;
        int count;
        long resultBytes;

        Series(Consumer<Reply> caller) {
            this.caller = caller;
        }
    }

    private final List<Series> allSeries = new ArrayList<>();
    private final List<Reply> replies = new ArrayList<>();
    private final List<Runnable> actions = new ArrayList<>();
    private long resultBytes;

    long openedNanos;

    /** Returns the size of its result. */
    int add(Consumer<Reply> caller, Reply reply) {
        if (allSeries.isEmpty() || !allSeries.getLast().caller.equals(caller)) {
            allSeries.add(new Series(caller));
        }
        int bytes = reply instanceof Reply.Done done ? done.result().length : 0;
        Series series = allSeries.getLast();
        series.count++;
        series.resultBytes += bytes;
        resultBytes += bytes;
        replies.add(reply);
        return bytes;
    }

    void add(Runnable action) {
        actions.add(action);
    }

    boolean isEmpty() {
        return replies.isEmpty() && actions.isEmpty();
    }

    int count() {
        return replies.size();
    }

    long resultBytes() {
        return resultBytes;
    }

    /** Answers come before actions, so that none for an earlier attach follows the answer to a later one. */
    void release() {
        int from = 0;
        for (Series series : allSeries) {
            List<Reply> answers = replies.subList(from, from + series.count);
            from += series.count;
            if (series.caller instanceof Link link) {
                link.connection().sendAll(answers, series.resultBytes);
            } else {
                answers.forEach(series.caller);
            }
        }
        actions.forEach(Runnable::run);
    }
}
