package io.twinlog.workload;

import io.twinlog.checker.history.Call;
import io.twinlog.checker.history.History;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Verdict;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the workload's parts share. It brings each answer back to the scheduler's thread. */
final class Context {
    /** How long the healed cluster gets for each thing that must happen in the end. */
    static final Duration PATIENCE = Duration.ofSeconds(60);

    private static final long POLL_NANOS = Duration.ofMillis(50).toNanos();
    private static final int MOST_PROBLEMS = 20;

    /** Exactly one of the value and the error is there. */
    record Answer<T>(
            long start,
            long end,
            @Nullable T value,
            @Nullable Throwable error) {}

    final List<Twinlog> clients;
    final History history;
    final WorkloadSettings settings;
    final SplittableRandom random;
    final PreparedShapes shapes = new PreparedShapes();
    private final Scheduler scheduler;
    private final List<String> problems = new ArrayList<>();
    private int lastUnique;
    boolean stopping;

    Context(List<Twinlog> clients, Scheduler scheduler, History history, WorkloadSettings settings, long seed) {
        this.clients = List.copyOf(clients);
        this.scheduler = scheduler;
        this.history = history;
        this.settings = settings;
        this.random = new SplittableRandom(seed);
    }

    long now() {
        return scheduler.nanoTime();
    }

    int unique() {
        return ++lastUnique;
    }

    boolean oneIn(int chances) {
        return random.nextInt(chances) == 0;
    }

    Twinlog client(int actor) {
        return clients.get(actor % clients.size());
    }

    void soon(Runnable task) {
        scheduler.schedule(0, task);
    }

    void afterAbout(Duration mean, Runnable task) {
        scheduler.schedule(random.nextLong(2 * mean.toNanos() + 1), task);
    }

    <T> void send(Supplier<CompletableFuture<T>> request, Consumer<Answer<T>> then) {
        long start = now();
        var _ = request.get().whenComplete((value, error) -> {
            Answer<T> answer = new Answer<>(start, now(), value, error == null ? null : TwinlogException.unwrap(error));
            soon(() -> then.accept(answer));
        });
    }

    /** Repeats a request that is safe to repeat until it succeeds, or the workload stops. */
    <T> void insist(Supplier<CompletableFuture<T>> request, Consumer<T> then) {
        send(request, answer -> {
            if (answer.value() != null) {
                then.accept(answer.value());
            } else if (!stopping) {
                failed(answer);
                scheduler.schedule(POLL_NANOS, () -> insist(request, then));
            }
        });
    }

    /** Goes on once the condition holds or patience has run out. */
    void await(BooleanSupplier condition, String otherwise, Runnable then) {
        await(condition, otherwise, then, now() + PATIENCE.toNanos());
    }

    private void await(BooleanSupplier condition, String otherwise, Runnable then, long deadline) {
        if (condition.getAsBoolean()) {
            then.run();
        } else if (now() > deadline) {
            problem(otherwise);
            then.run();
        } else {
            scheduler.schedule(POLL_NANOS, () -> await(condition, otherwise, then, deadline));
        }
    }

    static Stamp stamp(Version version) {
        return new Stamp(version.epoch(), version.position());
    }

    static Call committed(Answer<?> answer, Version version) {
        return new Call(answer.start(), answer.end(), Verdict.COMMITTED, stamp(version));
    }

    /** The call behind an answer that is an error. An error that no fault explains is also a problem. */
    Call failed(Answer<?> answer) {
        if (!(answer.error() instanceof TwinlogException error)) {
            problem("a call threw " + answer.error());
            return new Call(answer.start(), answer.end(), Verdict.UNKNOWN, Stamp.NONE);
        }
        boolean condition = error instanceof TwinlogException.ConditionFailed || error.code() == ErrorCode.LEASE_ENDED;
        Verdict verdict = switch (error.outcome()) {
            case NOT_APPLIED -> condition ? Verdict.CONDITION_FAILED : Verdict.NOT_APPLIED;
            case ERASED -> Verdict.ERASED;
            case UNKNOWN -> Verdict.UNKNOWN;
        };
        if (verdict == Verdict.NOT_APPLIED && !error.retryable() && error.code() != ErrorCode.WRONG_EPOCH) {
            problem("a sound request was refused for good at %.1fs, in epoch %d: %s"
                    .formatted(answer.end() / 1e9, error.epoch(), error.getMessage()));
        }
        return new Call(answer.start(), answer.end(), verdict, Stamp.epochOnly(error.epoch()));
    }

    synchronized void problem(String description) {
        if (problems.size() < MOST_PROBLEMS && !problems.contains(description)) {
            problems.add(description);
        }
    }

    synchronized List<String> problems() {
        return List.copyOf(problems);
    }
}
