package io.twinlog.node.integrity;

import io.twinlog.cluster.Logs;
import io.twinlog.cluster.Seat;
import io.twinlog.node.replica.Engine;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.Lane;
import io.twinlog.ports.NodeLog;
import io.twinlog.ports.Ports;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Storage;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.TableRef;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** One node's part in finding divergence. It passes marks, notes and time to the classes that act on them. */
public final class Integrity {
    private static final Logger LOG = NodeLog.of(Integrity.class);
    private static final String FULL_COMPARISON = "a full comparison";
    private static final long REPORT_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /**
     * Bounds the comparisons that a node works on at once. One that replays its disk log meets the marks of many that
     * are long over.
     */
    private static final int MAX_SURVEYS = 4;

    private final Logs logs;
    private final Ports ports;
    private final Engine engine;
    private final Origins origins;
    private final DivergenceEvidence doubts;
    private final VerificationScheduler verifications;
    private final SchemaCheck schemas;
    private final boolean hasDisk;
    private final Checksums checksums;
    private final DivergenceDetector judge;
    private final LinkedHashMap<Long, VerificationScan> surveys = new LinkedHashMap<>();
    private final Set<ChecksumMessage.Verdict> verdicts = new LinkedHashSet<>();
    private @Nullable MarkWriter marker;
    private RoutineComparisons routines;
    private @Nullable Verification verification;
    private long diskComparisons;
    private long dueAt = Long.MIN_VALUE;
    private long appealAt = Long.MIN_VALUE;
    private long reportAt = Long.MIN_VALUE;

    public Integrity(Logs logs, Ports ports, boolean hasDisk, DiskChecksum disk, DiskState state, Engine engine) {
        this.logs = logs;
        this.ports = ports;
        this.hasDisk = hasDisk;
        this.engine = engine;
        this.checksums = new Checksums(disk);
        this.origins = new Origins(logs, ports.tableStore(), checksums);
        this.doubts = new DivergenceEvidence(logs, ports.clock(), engine, disk, origins);
        this.verifications = new VerificationScheduler(ports.random());
        this.routines = new RoutineComparisons(logs);
        this.schemas = new SchemaCheck(engine, state);
        this.judge = new DivergenceDetector(
                logs, ports.clock(), checksums, origins, doubts, () -> endSurveys(ChecksumMessage.Stage.DIVERGED));
        disk.listen(new DiskChecksum.Listener() {
            @Override
            public void onDiskMark(long id, boolean routine) {
                survey(id).readDisk(ports.tableStore(), routine);
            }

            @Override
            public void onDiskUnloaded() {
                judge.forget(Storage.DISK);
                schemas.onCompared(null);
                endSurveys(ChecksumMessage.Stage.SPOILED);
            }

            @Override
            public void onDiskLoaded() {
                origins.readDisk(doubts::review);
                doubts.review();
            }

            @Override
            public void onDisputesChanged() {
                doubts.review();
                wake();
            }

            @Override
            public boolean mayDiskBeCopied() {
                return doubts.mayBeCopied(Storage.DISK);
            }
        });
    }

    public IntegrityStatus status() {
        return judge.status(diskComparisons);
    }

    public boolean mayMemoryBeCopied() {
        return doubts.mayBeCopied(Storage.MEMORY);
    }

    /** Why this node's disk rows may be wrong; empty if nothing says so. */
    public String diskDoubt() {
        String withheld = engine.memory().tables().quarantine().describe(Set.of(Storage.DISK));
        return withheld.isEmpty()
                        && (doubts.isUndecided(Storage.DISK) || logs.diskOutvoted())
                        && !doubts.isRecorded(Storage.DISK)
                ? "its disk tables differ from another node's"
                : withheld;
    }

    /** Compares the contents of all nodes. Only the lock manager can; one that is doing so already gives that result. */
    public void verify(Consumer<VerifyReport> done) {
        verificationToJoin().whenDone(done);
    }

    /** As {@link #verify}, with the operator's word that this seat is right in the tables that wait. */
    public void verifyTrusting(String seat, Consumer<VerifyReport> done) {
        if (!Seat.names(logs.seats()).contains(seat)) {
            throw ErrorCode.BAD_REQUEST.failure("there is no seat " + Failure.quote(seat));
        }
        if (logs.leadership() != 0
                && checksums.disk.disputes().plus(doubts.noted()).all().isEmpty()) {
            throw ErrorCode.BAD_REQUEST.failure("no table is in dispute, so there is no seat to trust");
        }
        Verification joined = verificationToJoin();
        if (!joined.trust(seat)) {
            throw ErrorCode.UNAVAILABLE.failure("another comparison is under way");
        }
        LOG.warn("The operator says that {} is right in the tables that wait", seat);
        joined.whenDone(done);
    }

    /** One that no caller began is given up, since the caller wants the tables as they are now. */
    private Verification verificationToJoin() {
        long now = ports.clock().nowNanos();
        MarkWriter current = currentMarker(now);
        if (current == null) {
            throw ErrorCode.UNAVAILABLE.failure("only the lock manager can verify, and this node is not it");
        }
        wake();
        Verification running = running();
        return running != null && !running.routine && (running.hasCallers() || running.isJudged())
                ? running
                : begin(current, false, now);
    }

    private @Nullable Verification running() {
        return verification != null && verification.isRunning() ? verification : null;
    }

    private Verification begin(MarkWriter current, boolean routine, long now) {
        VerificationScan own = survey(ports.random().nextLong() | 1);
        routines.onBegun(now);
        verification = new Verification(logs, current, doubts, own, engine.memory(), routine, now);
        return verification;
    }

    /** Returns whether it began one. A node's appeal ends a routine comparison, since that may take hours. */
    private boolean beginIfDue(MarkWriter current, long now) {
        Verification running = running();
        if ((running == null || (running.routine && !running.isJudged())) && verifications.takeDue(now)) {
            var _ = begin(current, false, now);
            return true;
        }
        // Without the memory tables, it would take their disputes for settled.
        if (routines.isDue(now) && running == null && !doubts.hasDisputes()) {
            Coverage.ROUTINE_COMPARISON_BEGUN.mark();
            var _ = begin(current, true, now);
            return true;
        }
        return false;
    }

    /** Call this while the memory tables are whole and stand exactly at the mark. */
    public void onMark(byte[] encoded) {
        MemoryState state = engine.memory();
        doubts.followNote();
        doubts.invalidations.readNotes();
        if (!verdicts.isEmpty()) {
            wake();
        }
        switch (ChecksumMark.decode(encoded)) {
            case ChecksumMark.Routine mark -> {
                checksums.takeAtMark(
                        mark.memory().place(), state, mark.slice().read(state).digest());
                boolean memoryDiffers = judge.compareWithLockManager(mark.memory());
                boolean diskDiffers = hasDisk && mark.disk() != null && judge.compareWithLockManager(mark.disk());
                if (memoryDiffers || diskDiffers) {
                    wake();
                }
            }
            case ChecksumMark.Step step ->
                survey(step.verification()).take(step, step.slice().read(state).digest());
        }
    }

    public void onMemoryCleared() {
        checksums.forgetMemory();
        judge.forget(Storage.MEMORY);
        endSurveys(ChecksumMessage.Stage.SPOILED);
        origins.setMemoryCopied(false);
        doubts.readNote();
    }

    /** Call this before the copy is served from. */
    public void onMemoryCopied() {
        origins.setMemoryCopied(hasDisk);
        doubts.readNote();
    }

    /** Returns false if the message is not for this class. */
    public boolean onMessage(String from, byte[] message) {
        if (message.length == 0 || Byte.toUnsignedInt(message[0]) != ChecksumMessage.PREFIX) {
            return false;
        }
        try {
            onNote(from, ChecksumMessage.decode(message));
        } catch (MalformedException malformed) {
            LOG.warn("Dropped a message from {}: {}", from, malformed.getMessage());
        }
        wake();
        return true;
    }

    private void onNote(String from, ChecksumMessage note) {
        switch (note) {
            case ChecksumMessage.Question question -> judge.onQuestion(from, question.reading());
            case ChecksumMessage.Answer answer -> {
                judge.onAnswer(from, answer);
                if (!doubts.isDisputed(Storage.MEMORY)) {
                    origins.onAnswer(from, answer.reading());
                }
            }
            case ChecksumMessage.Appeal _ -> onAppeal(from);
            case ChecksumMessage.Invalidate wanted -> {
                if (logs.leadership() != 0) {
                    doubts.invalidations.onDifference(wanted.storage());
                }
            }
            case ChecksumMessage.Verdict verdict -> verdicts.add(verdict);
            case ChecksumMessage.Findings findings ->
                verdictOn(findings, from).ifPresent(verdict -> logs.send(from, Lane.CONTROL, verdict.encode()));
        }
    }

    private Optional<ChecksumMessage.Verdict> verdictOn(ChecksumMessage.Findings findings, @Nullable String from) {
        return verification != null && verification.id == findings.verification()
                ? Optional.ofNullable(
                        verification.hear(findings, from, ports.clock().nowNanos()))
                : Optional.of(new ChecksumMessage.Verdict(
                        findings.verification(), List.of(), ChecksumMessage.Scope.PARTIAL, 0));
    }

    /** Never call it from within the logs. Returns the nanoseconds until it, or what it has set going, next has work. */
    public long poll() {
        long now = ports.clock().nowNanos();
        doubts.followSchema();
        if (now < dueAt) {
            return dueAt - now;
        }
        dueAt = now + MarkWriter.BUSY_PERIOD_NANOS;
        long divergences = judge.divergences();
        long wait = judge.poll(now);
        surveys.values().forEach(survey -> survey.poll(now));
        report(now);
        for (ChecksumMessage.Verdict verdict : List.copyOf(verdicts)) {
            if (!awaitsNote(verdict)) {
                verdicts.remove(verdict);
                obey(verdict);
            } else if (!hasDisk) {
                doubts.suspect(Storage.MEMORY);
            }
        }
        if (logs.diskOutvoted()) {
            judge.convict(Storage.DISK, FULL_COMPARISON);
        }
        doubts.review();
        origins.seekAgreement(now);
        checkSchema();
        appeal(now);
        MarkWriter current = currentMarker(now);
        boolean marked = current != null && current.poll(now);
        if (current == null) {
            doubts.invalidations.askLockManager();
        } else if (engine.isWhole() && !judge.isInquiring()) {
            marked |= current.invalidate(doubts.invalidations.owed());
        }
        if (current != null && engine.isWhole()) {
            marked |= beginIfDue(current, now);
        }
        if (verification != null && verification.isRunning()) {
            boolean judged = verification.isJudged();
            wait = Math.min(wait, verification.poll(now));
            // Its disputes have been proposed, and the logs have yet to send them.
            marked |= verification.isJudged() && !judged;
            if (!verification.isRunning()) {
                verifications.onComparisonEnded(now);
                routines.onEnded(now);
                reportAtOnce();
            }
        }
        // A comparison that has been judged needs the lead until it has sent its verdicts.
        boolean announcing = verification != null && verification.isRunning() && verification.isJudged();
        logs.yieldLeadTo(announcing ? List.of() : doubts.betterSeats());
        dueAt = Math.min(dueAt, now + Math.min(wait, MarkWriter.BUSY_PERIOD_NANOS));
        return marked || judge.divergences() != divergences || dueAt <= now ? 0 : dueAt - now;
    }

    /** The steps to a new feature level write the schema in use to every disk, so they wait until it is known to be right. */
    private void checkSchema() {
        if (hasDisk && engine.isWhole()) {
            schemas.poll();
            logs.holdLevel(schemas.differs());
            if (logs.leadership() != 0) {
                schemas.repair();
            }
        }
    }

    private void appeal(long now) {
        if (now < appealAt || !(doubts.wantsComparison() || schemas.wantsComparison())) {
            return;
        }
        appealAt = now + REPORT_PERIOD_NANOS;
        if (logs.leadership() != 0) {
            onAppeal(logs.name());
        } else if (logs.status().ready()) {
            logs.send(logs.leaderAddress(), Lane.CONTROL, new ChecksumMessage.Appeal().encode());
        }
    }

    private void onAppeal(String from) {
        if (logs.leadership() != 0) {
            verifications.add(from);
        }
    }

    private @Nullable MarkWriter currentMarker(long now) {
        if (logs.leadership() == 0) {
            marker = null;
        } else if (marker == null || marker.leadership != logs.leadership()) {
            marker = new MarkWriter(logs, ports.random(), engine, doubts, checksums, this::wake, now);
            routines = new RoutineComparisons(logs);
        }
        return marker;
    }

    private void report(long now) {
        if (now < reportAt) {
            return;
        }
        reportAt = now + REPORT_PERIOD_NANOS;
        for (VerificationScan survey : surveys.values()) {
            ChecksumMessage.Findings findings = survey.findings(logs.name(), judge.divergences(), origins);
            if (logs.leadership() != 0 || (verification != null && verification.id == survey.verification)) {
                verdictOn(findings, null).ifPresent(verdicts::add);
            } else {
                logs.send(logs.leaderAddress(), Lane.BULK, findings.encode());
            }
        }
    }

    /**
     * A copy is never older than the tables that it replaces. So once this node has applied the note of the disputes, each
     * source has too, and knows whether it is wrong itself. A replica that differs gets no note of its own.
     */
    private boolean awaitsNote(ChecksumMessage.Verdict verdict) {
        return verdict.scope() != ChecksumMessage.Scope.PARTIAL
                && surveys.containsKey(verdict.verification())
                && verdict.differing().stream()
                        .anyMatch(table -> hasDisk ? doubts.noted().about(table).isEmpty() : isBehind(verdict));
    }

    private boolean isBehind(ChecksumMessage.Verdict verdict) {
        return Objects.requireNonNull(surveys.get(verdict.verification())).stands()
                && engine.memory().committed().position() < verdict.notedBy();
    }

    private void obey(ChecksumMessage.Verdict verdict) {
        VerificationScan survey = surveys.remove(verdict.verification());
        if (survey == null) {
            return;
        }
        if (survey.stands() && !verdict.differing().isEmpty()) {
            boolean onDisk = verdict.differing().stream().anyMatch(TableRef::onDisk);
            judge.convict(onDisk ? Storage.DISK : Storage.MEMORY, FULL_COMPARISON);
        } else if (survey.stands() && verdict.scope() != ChecksumMessage.Scope.PARTIAL) {
            boolean clean = verdict.scope() == ChecksumMessage.Scope.CLEAN;
            diskComparisons += hasDisk ? 1 : 0;
            schemas.onCompared(survey.schema());
            origins.onDiskCompared(clean);
            if (!survey.isRoutine()) {
                origins.onMemoryCompared(clean);
                doubts.onCompared(clean);
            }
        }
        survey.end(ChecksumMessage.Stage.SPOILED);
    }

    private VerificationScan survey(long id) {
        VerificationScan survey = surveys.get(id);
        if (survey == null) {
            survey = new VerificationScan(id, hasDisk, this::reportAtOnce);
            surveys.put(id, survey);
            if (surveys.size() > MAX_SURVEYS) {
                surveys.pollFirstEntry().getValue().end(ChecksumMessage.Stage.SPOILED);
            }
            reportAtOnce();
        }
        return survey;
    }

    private void endSurveys(ChecksumMessage.Stage how) {
        surveys.values().forEach(survey -> survey.end(how));
    }

    private void reportAtOnce() {
        reportAt = Long.MIN_VALUE;
        wake();
    }

    private void wake() {
        dueAt = Long.MIN_VALUE;
    }
}
