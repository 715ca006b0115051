package io.twinlog.broker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Reads rows in batches, and keeps some of them fresh. A name is in one read at a time, so its answers come in the order of its
 * changes, and no versions need comparing. Everything here runs on the given thread.
 */
final class BatchedReads<K, V> {
    static final int BATCH = 64;

    private static final int ROUND_STEP = 256;
    private static final int MOST_BATCHES = 8;
    private static final long FIRST_PAUSE_MILLIS = 16;
    private static final long LONGEST_PAUSE_MILLIS = 512;

    private final Function<List<K>, CompletableFuture<List<V>>> table;
    private final BiConsumer<List<K>, List<V>> onAnswer;
    private final Set<K> followed;
    private final TaskThread thread;
    // The reads that have yet to be sent, in their order. A name is in only one of the two.
    private final Map<K, CompletableFuture<V>> urgent = new LinkedHashMap<>();
    private final Map<K, CompletableFuture<V>> patient = new LinkedHashMap<>();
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
        CompletableFuture<V> answer = urgent.get(name);
        if (answer == null) {
            CompletableFuture<V> earlier = isUrgent ? patient.remove(name) : patient.get(name);
            answer = earlier != null ? earlier : new CompletableFuture<>();
            (isUrgent ? urgent : patient).put(name, answer);
        }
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
        return urgent.containsKey(name) || patient.containsKey(name);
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
        urgent.remove(name);
        patient.remove(name);
    }

    private void send() {
        isSendDue = false;
        while (batches < MOST_BATCHES) {
            List<K> names = new ArrayList<>();
            List<CompletableFuture<V>> answers = new ArrayList<>();
            take(urgent, names, answers);
            take(patient, names, answers);
            if (names.isEmpty()) {
                return;
            }
            send(names, answers);
        }
    }

    private void take(Map<K, CompletableFuture<V>> unsent, List<K> names, List<CompletableFuture<V>> answers) {
        for (var reads = unsent.entrySet().iterator(); names.size() < BATCH && reads.hasNext(); ) {
            Map.Entry<K, CompletableFuture<V>> read = reads.next();
            if (inFlight.add(read.getKey())) {
                names.add(read.getKey());
                answers.add(read.getValue());
                reads.remove();
            }
        }
    }

    private void send(List<K> names, List<CompletableFuture<V>> answers) {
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
        thread.afterUpTo(Duration.ofMillis(pauseMillis), () -> end(names));
        pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
    }

    private void end(List<K> names) {
        names.forEach(inFlight::remove);
        batches--;
        send();
    }
}
