package io.twinlog.broker;

import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells from the change log what users lost while nobody followed them, even if that was undone. The
 * resumptions of a restart share their reads of the log. What an era has undone shows in the present rows, which
 * every gap and every resumption reads. It lives on the thread of the logins.
 */
final class UserHistory {
    /** Resumptions come in waves, and a replay that is still open serves the next at once. */
    private static final Duration LINGER = Duration.ofSeconds(10);

    /** @param losses each user's, or empty if the log cannot tell. There may be earlier and later ones among them */
    private record Question(
            Version since, Version until, CompletableFuture<Optional<Map<String, List<UserLoss>>>> losses) {}

    private final Twinlog db;
    private final String table;
    private final TaskThread thread;
    private final List<Question> open = new ArrayList<>();

    /** The log lacks some change after this version. */
    private @Nullable Version lost;

    private @Nullable Replay replay;

    UserHistory(Twinlog db, String table, TaskThread thread) {
        this.db = db;
        this.table = table;
        this.thread = thread;
    }

    /**
     * Why it has ended, if it has. So it has if the log no longer goes back far enough to tell.
     *
     * @param until later changes reach the connection as news
     */
    CompletableFuture<Optional<Cause>> endOf(Resumption connection, Version until) {
        Version since = sinceOf(connection);
        return losses(since, until)
                .thenApply(known -> known.map(all -> all.getOrDefault(connection.user(), List.of()).stream()
                                .anyMatch(loss -> loss.version().compareTo(since) > 0
                                        && loss.ends(connection.standing().clientId(), connection.hashFingerprint())))
                        .map(hasLost -> Optional.of(Cause.USER_CHANGED).filter(cause -> hasLost))
                        .orElse(Optional.of(Cause.USER_IN_DOUBT)));
    }

    static Version sinceOf(Resumption connection) {
        return Objects.requireNonNullElse(
                connection.userVersion(), connection.standing().admittedAt());
    }

    /** Tells of each loss within a gap of a watch, or else that the log cannot. It outlasts failures. */
    void recall(Version since, Version until, Consumer<UserLoss> onLoss, Runnable onUnknown, Runnable onDone) {
        Rows.readUntilDone(
                db,
                () -> CompletableFuture.completedFuture(true)
                        .thenComposeAsync(begun -> losses(since, until), thread)
                        .thenAcceptAsync(
                                known -> known.ifPresentOrElse(
                                        all -> all.values().stream()
                                                .flatMap(List::stream)
                                                .filter(loss -> loss.version().compareTo(since) > 0)
                                                .forEach(onLoss),
                                        onUnknown),
                                thread)
                        .thenRunAsync(onDone, thread),
                0);
    }

    private CompletableFuture<Optional<Map<String, List<UserLoss>>>> losses(Version since, Version until) {
        Question question = new Question(since, until, new CompletableFuture<>());
        if (!answer(question)) {
            open.add(question);
            if (replay == null) {
                replayForOpenQuestions();
            } else if (replay.hasPassed(question)) {
                replay.end();
            }
        }
        return question.losses;
    }

    private boolean answer(Question question) {
        if (question.since().compareTo(question.until) >= 0) {
            question.losses.complete(Optional.of(Map.of()));
        } else if (replay != null && replay.covers(question)) {
            question.losses.complete(Optional.of(replay.use()));
        } else if (lost != null && question.since().compareTo(lost) <= 0) {
            question.losses.complete(Optional.empty());
        }
        return question.losses.isDone();
    }

    /** A gap does not say where the log begins, so after one that is found by halving. */
    private void replayForOpenQuestions() {
        List<Version> starts = open.stream().map(Question::since).sorted().toList();
        replay = starts.isEmpty() ? null : new Replay(starts.get(lost == null ? 0 : starts.size() / 2));
    }

    /** The losses after a version. */
    private final class Replay {
        private final Version start;
        private final Map<String, List<UserLoss>> losses = new HashMap<>();
        private final CompletableFuture<Watch> watch;
        private Version through;
        private boolean wasUsed;

        Replay(Version start) {
            this.start = start;
            this.through = start;
            this.watch = db.replayAsync(table, start, event -> whileCurrent(() -> onEvent(event)));
            var unused = watch.whenComplete((begun, error) -> {
                if (error != null) {
                    whileCurrent(() -> onFailure(error));
                }
            });
            endIfIdleLater();
        }

        private void whileCurrent(Runnable task) {
            thread.execute(() -> {
                if (equals(replay)) {
                    task.run();
                }
            });
        }

        boolean covers(Question question) {
            return start.compareTo(question.since()) <= 0 && hasPassed(question);
        }

        Map<String, List<UserLoss>> use() {
            wasUsed = true;
            return losses;
        }

        private void onEvent(WatchEvent event) {
            // What a switch has undone shows in the present rows, which every gap has read again.
            if (SiteSwitches.isOnlyOfASwitch(event, through)) {
                return;
            }
            if (event instanceof WatchEvent.Changes batch) {
                batch.changes().stream()
                        .flatMap(change -> UserLoss.in(change).stream())
                        .forEach(loss -> losses.computeIfAbsent(loss.user(), first -> new ArrayList<>())
                                .add(loss));
                onProgress(batch.through());
            } else if (event instanceof WatchEvent.Reset reset) {
                onProgress(reset.start());
            } else if (event instanceof WatchEvent.Ended ended) {
                onFailure(ended.cause());
            } else {
                onGap();
            }
        }

        private void onProgress(Version version) {
            through = version;
            open.removeIf(UserHistory.this::answer);
            if (open.stream().anyMatch(this::hasPassed)) {
                end();
            }
        }

        /** If the question is still open then, it needs an earlier start. */
        boolean hasPassed(Question question) {
            return question.until.compareTo(through) <= 0;
        }

        private void onGap() {
            lost = through;
            open.removeIf(UserHistory.this::answer);
            end();
        }

        private void onFailure(Throwable error) {
            if (Rows.is(error, ErrorCode.NO_SUCH_TABLE)) {
                onGap();
            } else {
                open.forEach(question -> question.losses.completeExceptionally(error));
                open.clear();
                end();
            }
        }

        private void endIfIdleLater() {
            thread.after(
                    LINGER,
                    () -> whileCurrent(() -> {
                        if (wasUsed || !open.isEmpty()) {
                            wasUsed = false;
                            endIfIdleLater();
                        } else {
                            end();
                        }
                    }));
        }

        void end() {
            var unused = watch.thenAccept(Watch::close);
            replayForOpenQuestions();
        }
    }
}
