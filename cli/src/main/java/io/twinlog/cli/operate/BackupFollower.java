package io.twinlog.cli.operate;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.server.admin.AdminActions;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.backup.ChangeWriter;
import io.twinlog.server.backup.FolderAudit;
import io.twinlog.server.json.Problem;
import io.twinlog.server.storage.BackupFile;
import io.twinlog.server.storage.BackupPosition;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.RedoPage;
import io.twinlog.transactions.state.StoredTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps a continuous backup up to date. Where the cluster's change log does not continue it, or its folder could not be restored, it takes a new full backup. */
final class BackupFollower {
    private static final Duration PERIOD = Duration.ofMillis(250);
    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(5);
    private static final Duration BETWEEN_LISTINGS = Duration.ofSeconds(1);
    private static final Duration BETWEEN_AUDITS = Duration.ofSeconds(2);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);
    private static final Duration LONGEST_PAUSE_BEFORE_A_COPY = Duration.ofMinutes(10);
    private static final Duration BETWEEN_WARNINGS = Duration.ofMinutes(1);
    /** If so many full backups in a row do not mend a folder, more would only fill its disk. */
    private static final int MOST_COPIES_TO_MEND = 3;

    interface Step {
        void run() throws IOException, InterruptedException;
    }

    interface FullBackups {
        /** Puts one in the folder. */
        Path take() throws IOException, InterruptedException;
    }

    private final Twinlog db;
    private final ChangeWriter writer;
    private final FolderAudit audit;
    private final FullBackups fullBackups;
    private final Consumer<String> warnings;
    private long nextReportNanos = System.nanoTime();
    private long nextListingNanos = System.nanoTime();
    private int copiesSinceCurrent;
    private int copiesToMend;
    private int coveredLevel;
    private long clockEpoch;
    private @Nullable Future<Optional<FolderAudit.Fault>> auditing;
    private long nextAuditNanos = System.nanoTime();
    private long nextWarningNanos = System.nanoTime();
    private boolean isRestorable;
    private CompletableFuture<AdminActions.DiskClock> diskClock = new CompletableFuture<>();
    /** Commits are dated by the lock manager's clock, which this machine's may be ahead of. Zero until it has been read. */
    private volatile LongSupplier lockManagerMillis = () -> 0;

    BackupFollower(
            Twinlog db, ChangeWriter writer, FolderAudit audit, FullBackups fullBackups, Consumer<String> warnings) {
        this.db = db;
        this.writer = writer;
        this.audit = audit;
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
                        tendFolder();
                    },
                    warnings);
        }
    }

    /** Tries again, after growing pauses, for as long as waiting may cure the error. */
    static void untilDone(Step step, Consumer<String> warnings) throws IOException, InterruptedException {
        long nextWarningNanos = System.nanoTime();
        for (int failures = 0; ; ) {
            try {
                step.run();
                return;
            } catch (TwinlogException | Failure | CompletionException error) {
                Problem problem = Problem.of(error)
                        .filter(known -> known.code().retryable() || known.code() == ErrorCode.UNKNOWN_OUTCOME)
                        .orElseThrow(() -> error);
                if (System.nanoTime() - nextWarningNanos >= 0) {
                    nextWarningNanos = System.nanoTime() + BETWEEN_WARNINGS.toNanos();
                    warnings.accept("The backup waits for the cluster: " + problem.message());
                }
                pause(++failures, LONGEST_PAUSE);
            }
        }
    }

    /** Returns false if the backup cannot be continued. */
    private boolean catchUp() throws IOException, InterruptedException {
        long askedNanos = System.nanoTime();
        long askedMillis = surelyReached(lockManagerMillis.getAsLong());
        Runnable onCaughtUp = askedNanos - nextListingNanos >= 0 ? writer.beginCatchingUp() : null;
        Version until = db.reads().version();
        coverLevel();
        boolean clockIsNew = false;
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
            // Each commit that arrives with a time that is already covered costs a new file, so leave room for those on
            // their way.
            boolean isQuiet = current && page.records().isEmpty();
            writer.append(page, isQuiet ? Math.max(0, askedMillis - PERIOD.toMillis()) : 0);
            clockIsNew = page.expiryMillis() != 0 && clockEpoch != until.epoch();
        }
        if (onCaughtUp != null) {
            onCaughtUp.run();
            nextListingNanos = askedNanos + BETWEEN_LISTINGS.toNanos();
        }
        copiesSinceCurrent = 0;
        saveClock();
        if (askedNanos - nextReportNanos >= 0 || (clockIsNew && !diskClock.isCompletedExceptionally())) {
            diskClock = new Operator(db).diskClock();
        }
        if (askedNanos - nextReportNanos >= 0) {
            nextReportNanos = askedNanos + BETWEEN_REPORTS.toNanos();
            Duration age = isRestorable ? Duration.ofNanos(System.nanoTime() - askedNanos) : null;
            // If it is lost, the next one makes up for it.
            var _ = new Operator(db)
                    .reportContinuousBackup(writer.followerId(), until, age)
                    .thenAccept(answer -> setClock(answer.wallMillis()));
        }
        Thread.sleep(
                Math.max(0, PERIOD.minusNanos(System.nanoTime() - askedNanos).toMillis()));
        return true;
    }

    /**
     * Files of changes name no level. So before one gets a commit of a later level, the folder gets a full backup of that level, at which
     * an earlier release refuses it.
     */
    private void coverLevel() throws IOException, InterruptedException {
        int level = levelShownBy(db.protocolVersion());
        if (level > coveredLevel && writer.end() != null && writer.hasOnlyFullBackupsBelow(level)) {
            warnings.accept("The cluster has been upgraded, so the backup takes a new full one. It has no gap there.");
            untilDone(fullBackups::take, warnings);
        }
        coveredLevel = level;
    }

    /** A node names a protocol version only once the cluster has its level. */
    private static int levelShownBy(int protocolVersion) {
        return FeatureLevel.RELEASE_0_9 - (Wire.RELEASE_0_9_VERSION - protocolVersion);
    }

    /** An audit may read a whole backup, so commits go on being saved beside it. */
    private void tendFolder() throws IOException, InterruptedException {
        Future<Optional<FolderAudit.Fault>> running = auditing;
        if (running == null && System.nanoTime() - nextAuditNanos >= 0) {
            FutureTask<Optional<FolderAudit.Fault>> task = new FutureTask<>(audit::run);
            auditing = task;
            Thread.ofPlatform().name("backup-audit").daemon().start(task);
        } else if (running != null && running.isDone()) {
            auditing = null;
            nextAuditNanos = System.nanoTime() + BETWEEN_AUDITS.toNanos();
            try {
                onAudited(running.get());
            } catch (ExecutionException unreadable) {
                throw new IOException("cannot check the backup's folder: " + unreadable.getCause(), unreadable);
            }
        }
    }

    private void onAudited(Optional<FolderAudit.Fault> fault) throws IOException, InterruptedException {
        if (isRestorable != fault.isEmpty()) {
            isRestorable = fault.isEmpty();
            nextReportNanos = nextWarningNanos = System.nanoTime();
            copiesToMend = 0;
        }
        if (fault.isEmpty()) {
            return;
        }
        String complaint = "The backup cannot be restored: " + fault.get().message();
        if (fault.get().needsFullBackup() && copiesToMend < MOST_COPIES_TO_MEND) {
            warnings.accept(complaint + ". It takes a new full backup.");
            mend();
        } else if (System.nanoTime() - nextWarningNanos >= 0) {
            nextWarningNanos = System.nanoTime() + BETWEEN_WARNINGS.toNanos();
            warnings.accept(
                    complaint + ". Commits are still saved, but the backup's age grows until that is put right.");
        }
    }

    /** The new file leaves any damage behind, and makes no gap. */
    private void mend() throws IOException, InterruptedException {
        ChangePosition end = writer.end();
        if (end != null) {
            writer.restartAt(end);
        }
        untilDone(fullBackups::take, warnings);
        copiesToMend++;
    }

    private void saveClock() throws IOException {
        if (diskClock.state() == Future.State.SUCCESS) {
            AdminActions.DiskClock clock = diskClock.resultNow();
            diskClock = new CompletableFuture<>();
            if (!clock.storedTime().isEmpty()) {
                writer.saveClock(
                        clock.epoch(),
                        StoredTime.read(new ByteSource(Base64.getDecoder().decode(clock.storedTime()))));
                clockEpoch = clock.epoch();
            }
        }
    }

    /** If one clock is fast, later commits could get a time that the backup claims to cover. */
    static long surelyReached(long lockManagerMillis) {
        return Math.min(lockManagerMillis, System.currentTimeMillis());
    }

    private void setClock(long wallMillis) {
        long heardNanos = System.nanoTime();
        lockManagerMillis = () ->
                wallMillis + Duration.ofNanos(System.nanoTime() - heardNanos).toMillis();
    }

    private void startAgain() throws IOException, InterruptedException {
        pause(copiesSinceCurrent, LONGEST_PAUSE_BEFORE_A_COPY);
        // From now on the cluster keeps the changes of a table that is dropped, until the backup has them.
        new Operator(db)
                .reportContinuousBackup(writer.followerId(), db.reads().version(), null)
                .join();
        diskClock = new CompletableFuture<>();
        Path file = fullBackups.take();
        copiesSinceCurrent++;
        Optional<BackupPosition> position = BackupFile.positionOf(file);
        if (position.isPresent()) {
            writer.restartAt(position.get().settled());
        } else {
            // The cluster has only just begun, and that node had no change log yet.
            Files.delete(file);
        }
    }

    private static void pause(int failuresInARow, Duration longest) throws InterruptedException {
        long millis = Math.min(50L * ((1 << Math.min(failuresInARow, 20)) - 1), longest.toMillis());
        Thread.sleep(ThreadLocalRandom.current().nextLong(millis / 2, millis + 1));
    }
}
