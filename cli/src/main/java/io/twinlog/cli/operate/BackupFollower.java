package io.twinlog.cli.operate;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Version;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.backup.ChangeWriter;
import io.twinlog.server.json.Problem;
import io.twinlog.server.storage.BackupFile;
import io.twinlog.server.storage.BackupPosition;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.RedoPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Keeps a continuous backup up to date. Where the cluster's change log does not continue it, it takes a new full backup. */
final class BackupFollower {
    private static final Duration PERIOD = Duration.ofMillis(250);
    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(5);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);
    private static final Duration LONGEST_PAUSE_BEFORE_A_COPY = Duration.ofMinutes(10);

    interface Step {
        void run() throws IOException, InterruptedException;
    }

    interface FullBackups {
        /** Puts one in the folder. */
        Path take() throws IOException, InterruptedException;
    }

    private final Twinlog db;
    private final ChangeWriter writer;
    private final FullBackups fullBackups;
    private final Consumer<String> warnings;
    private long nextReportNanos = System.nanoTime();
    private int copiesSinceCurrent;
    /** Commits are dated by the lock manager's clock, which this machine's may be ahead of. Zero until it has been read. */
    private volatile LongSupplier lockManagerMillis = () -> 0;

    BackupFollower(Twinlog db, ChangeWriter writer, FullBackups fullBackups, Consumer<String> warnings) {
        this.db = db;
        this.writer = writer;
        this.fullBackups = fullBackups;
        this.warnings = warnings;
    }

    /** Ends only with an interrupt, or with an error that waiting would not cure. */
    void run() throws IOException, InterruptedException {
        while (true) {
            untilDone(
                    () -> {
                        while (!catchUp()) {
                            startAgain();
                        }
                    },
                    warnings);
        }
    }

    /** Tries again, after growing pauses, for as long as waiting may cure the error. */
    static void untilDone(Step step, Consumer<String> warnings) throws IOException, InterruptedException {
        for (int failures = 0; ; ) {
            try {
                step.run();
                return;
            } catch (TwinlogException | Failure | CompletionException error) {
                Problem problem = Problem.of(error)
                        .filter(known -> known.code().retryable() || known.code() == ErrorCode.UNKNOWN_OUTCOME)
                        .orElseThrow(() -> error);
                if (failures == 0) {
                    warnings.accept("The backup waits for the cluster: " + problem.message());
                }
                pause(++failures, LONGEST_PAUSE);
            }
        }
    }

    /** Returns false if the backup cannot be continued. */
    private boolean catchUp() throws IOException, InterruptedException {
        long askedNanos = System.nanoTime();
        long askedMillis = lockManagerMillis.getAsLong();
        Version until = db.reads().version();
        for (boolean current = false; !current; ) {
            ChangePosition end = writer.end();
            if (end == null) {
                return false;
            }
            RedoPage page =
                    RedoPage.decode(db.readChangeLogAsync(end.version(), until).join());
            if (!page.continues(end)) {
                warnings.accept("The cluster does not have the commits that follow version " + end.version()
                        + ", so the backup has a gap there. It goes on from a new full backup.");
                return false;
            }
            current = page.through().compareTo(until) >= 0;
            writer.append(page, current ? askedMillis : 0);
        }
        copiesSinceCurrent = 0;
        if (askedNanos - nextReportNanos >= 0) {
            nextReportNanos = askedNanos + BETWEEN_REPORTS.toNanos();
            // If it is lost, the next one makes up for it.
            var _ = new Operator(db)
                    .reportContinuousBackup(until, Duration.ofNanos(System.nanoTime() - askedNanos))
                    .thenAccept(answer -> setClock(answer.wallMillis()));
        }
        Thread.sleep(
                Math.max(0, PERIOD.minusNanos(System.nanoTime() - askedNanos).toMillis()));
        return true;
    }

    private void setClock(long wallMillis) {
        long heardNanos = System.nanoTime();
        lockManagerMillis = () ->
                wallMillis + Duration.ofNanos(System.nanoTime() - heardNanos).toMillis();
    }

    private void startAgain() throws IOException, InterruptedException {
        pause(copiesSinceCurrent, LONGEST_PAUSE_BEFORE_A_COPY);
        // From now on the cluster keeps the changes of a table that is dropped, until the backup has them.
        new Operator(db).reportContinuousBackup(db.reads().version(), null).join();
        Path file = fullBackups.take();
        copiesSinceCurrent++;
        Optional<BackupPosition> position = BackupFile.positionOf(file);
        if (position.isPresent()) {
            writer.restartAt(position.get().settled());
        } else {
            // The feature level has only just risen, and that node had no change log yet.
            Files.delete(file);
        }
    }

    private static void pause(int failuresInARow, Duration longest) throws InterruptedException {
        long millis = Math.min(50L * ((1 << Math.min(failuresInARow, 20)) - 1), longest.toMillis());
        Thread.sleep(ThreadLocalRandom.current().nextLong(millis / 2, millis + 1));
    }
}
