package io.twinlog.broker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Reads rows in batches, and keeps some of them fresh. A name is in one read at a time, so its answers come in the order of its
 * changes, and no versions need comparing. Everything here runs on the given thread.
 */
final class BatchedReads<K, V> {
    private static final int BATCH = 64;
    private static final int ROUND_STEP = 256;
    private static final int MOST_BATCHES = 8;
    private static final long FIRST_PAUSE_MILLIS = 16;
    private static final long LONGEST_PAUSE_MILLIS = 512;

    private final Function<List<K>, CompletableFuture<List<V>>> table;
    private final BiConsumer<List<K>, List<V>> onAnswer;
    private final Set<K> followed;
    private final TaskThread thread;
    private final Map<K, CompletableFuture<V>> unsent = new HashMap<>();
    private final Set<K> urgent = new LinkedHashSet<>();
    private final Set<K> patient = new LinkedHashSet<>();
    private final Set<K> inFlight = new HashSet<>();
    private Iterator<K> round = Collections.emptyIterator();
    private int batches;
    private boolean isSendDue;
    private long pauseMillis = FIRST_PAUSE_MILLIS;

    /**
     * @param onAnswer gets each batch before those who asked for its rows
     * @param followed the names whose rows are in use. It may change while it is iterated
     */
    BatchedReads(
            Function<List<K>, CompletableFuture<List<V>>> table,
            BiConsumer<List<K>, List<V>> onAnswer,
            Set<K> followed,
            TaskThread thread) {
        this.followed = followed;
        this.table = table;
        this.onAnswer = onAnswer;
        this.thread = thread;
    }

    /** The answer of a read that is sent after this call. */
    CompletableFuture<V> read(K name, boolean isUrgent) {
        CompletableFuture<V> answer = unsent.computeIfAbsent(name, first -> new CompletableFuture<>());
        (isUrgent ? urgent : patient).add(name);
        if (!isSendDue) {
            // The tasks that are already waiting may add their names to the batch.
            isSendDue = true;
            thread.execute(this::send);
        }
        return answer;
    }

    void readAgain(K name, boolean isUrgent) {
        if (followed.contains(name)) {
            var unused = read(name, isUrgent);
        }
    }

    /** Whether a read of it has yet to be sent. */
    boolean isDue(K name) {
        return unsent.containsKey(name);
    }

    void repeatThoseInFlight() {
        List.copyOf(inFlight).forEach(name -> readAgain(name, false));
    }

    /** Reads the next few in an endless round, which covers a watch that is behind and a change of the table's columns. */
    void stepRound() {
        round = round.hasNext() ? round : followed.iterator();
        for (int i = 0; i < ROUND_STEP && round.hasNext(); i++) {
            readAgain(round.next(), false);
        }
    }

    /** Nobody waits for this row any more. */
    void cancel(K name) {
        unsent.remove(name);
        urgent.remove(name);
        patient.remove(name);
    }

    private void send() {
        isSendDue = false;
        while (batches < MOST_BATCHES) {
            List<K> names = Stream.concat(urgent.stream(), patient.stream())
                    .filter(name -> !inFlight.contains(name))
                    .distinct()
                    .limit(BATCH)
                    .toList();
            if (names.isEmpty()) {
                return;
            }
            send(names);
        }
    }

    private void send(List<K> names) {
        List<CompletableFuture<V>> answers = new ArrayList<>();
        names.forEach(name -> answers.add(Objects.requireNonNull(unsent.get(name))));
        names.forEach(this::cancel);
        inFlight.addAll(names);
        batches++;
        var unused = CompletableFuture.completedFuture(names)
                .thenCompose(table)
                .whenCompleteAsync(
                        (rows, error) -> {
                            if (error == null) {
                                Callbacks.run(() -> onAnswer.accept(names, rows));
                                for (int i = 0; i < names.size(); i++) {
                                    answers.get(i).complete(rows.get(i));
                                }
                                pauseMillis = FIRST_PAUSE_MILLIS;
                                end(names);
                            } else {
                                answers.forEach(answer -> answer.completeExceptionally(error));
                                names.forEach(name -> readAgain(name, true));
                                endAfterAPause(names);
                            }
                        },
                        thread);
    }

    /** A batch that failed keeps its place, so callers may ask again at once. */
    private void endAfterAPause(List<K> names) {
        long millis = ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis);
        pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
        thread.after(Duration.ofMillis(millis), () -> end(names));
    }

    private void end(List<K> names) {
        names.forEach(inFlight::remove);
        batches--;
        send();
    }
}
