package io.twinlog.node.leader;

import io.twinlog.ports.Clock;
import io.twinlog.protocol.Reply;
import io.twinlog.transactions.commit.Batch;
import io.twinlog.transactions.commit.Counters;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The answers and actions that wait for one entry of the memory log. */
final class HeldAnswers {
    private record Answer(Consumer<Reply> caller, Reply reply) {}

    /** The workers' batches. The workers keep those answers themselves. */
    final List<Batch> batches = new ArrayList<>();

    private final List<Answer> answers = new ArrayList<>();
    private final List<Runnable> actions = new ArrayList<>();
    private long openedNanos;
    private long resultBytes;
    private int count;

    void add(Batch batch) {
        batches.add(batch);
        count += batch.answers();
    }

    void add(Consumer<Reply> caller, Reply reply, Clock clock) {
        openedNanos = answers.isEmpty() ? clock.nowNanos() : openedNanos;
        answers.add(new Answer(caller, reply));
        resultBytes += reply instanceof Reply.Done done ? done.result().length : 0;
        count++;
    }

    void add(Runnable action) {
        actions.add(action);
    }

    boolean isEmpty() {
        return count == 0 && actions.isEmpty();
    }

    int count() {
        return count;
    }

    /** The size of the loop's own answers. */
    long resultBytes() {
        return resultBytes;
    }

    /** They come before any later schema is announced, since they may name a table that it has dropped. */
    void releaseBatches(Counters counters, long nowNanos) {
        for (Batch batch : batches) {
            counters.countMemoryCommits(batch.commits());
            counters.countAnswers(batch.answers(), nowNanos - batch.openedNanos());
            batch.holder().onCommitted();
        }
    }

    /** Answers come before actions, so that none for an earlier attach follows the answer to a later one. */
    void releaseOwn(Counters counters, long nowNanos) {
        counters.countAnswers(answers.size(), answers.isEmpty() ? 0 : nowNanos - openedNanos);
        answers.forEach(answer -> answer.caller.accept(answer.reply));
        actions.forEach(Runnable::run);
    }

    void abandon() {
        batches.forEach(batch -> batch.holder().onAbandoned());
    }
}
