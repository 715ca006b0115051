package io.twinlog.server.manager;

import io.twinlog.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The answers and actions that wait for one entry of the memory log. */
final class HeldAnswers {
    /** Consecutive answers to one caller. They are handed over unread, since they have left the cache by then. */
    private static final class Run {
        final Consumer<Reply> caller;
        int count;
        long resultBytes;

        Run(Consumer<Reply> caller) {
            this.caller = caller;
        }
    }

    private final List<Run> runs = new ArrayList<>();
    private final List<Reply> replies = new ArrayList<>();
    private final List<Runnable> actions = new ArrayList<>();
    private long resultBytes;

    long openedNanos;

    /** Returns the size of its result. */
    int add(Consumer<Reply> caller, Reply reply) {
        if (runs.isEmpty() || !runs.getLast().caller.equals(caller)) {
            runs.add(new Run(caller));
        }
        int bytes = reply instanceof Reply.Done done ? done.result().length : 0;
        Run run = runs.getLast();
        run.count++;
        run.resultBytes += bytes;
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
        for (Run run : runs) {
            List<Reply> answers = replies.subList(from, from + run.count);
            from += run.count;
            if (run.caller instanceof Link link) {
                link.connection().sendAll(answers, run.resultBytes);
            } else {
                answers.forEach(run.caller);
            }
        }
        actions.forEach(Runnable::run);
    }
}
