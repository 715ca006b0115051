package io.twinlog.artemis;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Reads users in batches. A user is in one read at a time, so its answers come in the order of its changes, and no versions need
 * comparing. Everything here runs on the given thread.
 */
final class UserReads {
    private static final int BATCH = 64;
    private static final int MOST_BATCHES = 8;
    private static final long FIRST_PAUSE_MILLIS = 16;
    private static final long LONGEST_PAUSE_MILLIS = 512;

    private final Function<List<String>, CompletableFuture<List<User>>> table;
    private final BiConsumer<List<String>, List<User>> onAnswer;
    private final Consumer<String> onFailure;
    private final ScheduledExecutorService thread;
    private final Map<String, CompletableFuture<User>> unsent = new HashMap<>();
    private final Set<String> urgent = new LinkedHashSet<>();
    private final Set<String> patient = new LinkedHashSet<>();
    private final Set<String> inFlight = new HashSet<>();
    private int batches;
    private long pauseMillis = FIRST_PAUSE_MILLIS;

    /**
     * @param onAnswer gets each batch before those who asked for its users
     * @param onFailure gets each user that could not be read, after them
     */
    UserReads(
            Function<List<String>, CompletableFuture<List<User>>> table,
            BiConsumer<List<String>, List<User>> onAnswer,
            Consumer<String> onFailure,
            ScheduledExecutorService thread) {
        this.onFailure = onFailure;
        this.table = table;
        this.onAnswer = onAnswer;
        this.thread = thread;
    }

    /** The answer of a read that is sent after this call. */
    CompletableFuture<User> read(String name, boolean isUrgent) {
        CompletableFuture<User> answer = unsent.computeIfAbsent(name, first -> new CompletableFuture<>());
        (isUrgent ? urgent : patient).add(name);
        send();
        return answer;
    }

    /** Nobody waits for this user any more. */
    void cancel(String name) {
        unsent.remove(name);
        urgent.remove(name);
        patient.remove(name);
    }

    private void send() {
        while (batches < MOST_BATCHES) {
            List<String> names = Stream.concat(urgent.stream(), patient.stream())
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

    private void send(List<String> names) {
        List<CompletableFuture<User>> answers = new ArrayList<>();
        names.forEach(name -> answers.add(Objects.requireNonNull(unsent.get(name))));
        names.forEach(this::cancel);
        inFlight.addAll(names);
        batches++;
        var unused = table.apply(names)
                .whenCompleteAsync(
                        (users, error) -> {
                            if (error == null) {
                                onAnswer.accept(names, users);
                                for (int i = 0; i < names.size(); i++) {
                                    answers.get(i).complete(users.get(i));
                                }
                                pauseMillis = FIRST_PAUSE_MILLIS;
                                end(names);
                            } else {
                                answers.forEach(answer -> answer.completeExceptionally(error));
                                names.forEach(onFailure);
                                endAfterAPause(names);
                            }
                        },
                        thread);
    }

    /** A batch that failed keeps its place, so callers may ask again at once. */
    private void endAfterAPause(List<String> names) {
        long millis = ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis);
        pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
        var unused = thread.schedule(() -> end(names), millis, TimeUnit.MILLISECONDS);
    }

    private void end(List<String> names) {
        names.forEach(inFlight::remove);
        batches--;
        send();
    }
}
