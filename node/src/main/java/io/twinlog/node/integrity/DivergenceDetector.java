package io.twinlog.node.integrity;

import io.twinlog.cluster.Logs;
import io.twinlog.ports.Clock;
import io.twinlog.ports.Lane;
import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.Storage;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Compares other nodes' checksums with this node's, and has this node rebuilt when a majority is against it. */
final class DivergenceDetector {
    private static final Logger LOG = NodeLog.of(DivergenceDetector.class);

    private final Logs logs;
    private final Clock clock;
    private final Checksums checksums;
    private final Origins origins;
    private final DivergenceEvidence doubts;
    private final Runnable onDiverged;
    private final Map<Storage, ChecksumPoll> inquiries = new TreeMap<>();

    /** The lock manager's checksum at an index of the disk log that this node has yet to apply. */
    private @Nullable ChecksumSample ahead;

    private long comparisons;
    private long divergences;
    private String lastDivergence = "";

    DivergenceDetector(
            Logs logs,
            Clock clock,
            Checksums checksums,
            Origins origins,
            DivergenceEvidence doubts,
            Runnable onDiverged) {
        this.origins = origins;
        this.doubts = doubts;
        this.logs = logs;
        this.clock = clock;
        this.checksums = checksums;
        this.onDiverged = onDiverged;
    }

    /** Returns whether the two disagree, in which case {@link #poll} has work. */
    boolean compareWithLockManager(ChecksumSample theirs) {
        if (theirs.storage() == Storage.DISK && !checksums.disk.hasApplied(theirs.place())) {
            ahead = ahead == null ? theirs : ahead;
            return false;
        }
        ChecksumSample own = checksums.atPlaceOf(theirs);
        comparisons += own == null ? 0 : 1;
        boolean differs = own != null && inquireIfDifferent(own, theirs);
        if (differs) {
            doubts.suspect(theirs.storage());
        }
        return differs;
    }

    void onQuestion(String from, ChecksumSample theirs) {
        ChecksumSample own = checksums.atPlaceOf(theirs);
        if (own != null) {
            logs.send(from, Lane.CONTROL, new ChecksumMessage.Answer(own, origins.of(own.storage())).encode());
            inquireIfDifferent(own, theirs);
        }
    }

    void onAnswer(String from, ChecksumMessage.Answer theirs) {
        inquiries.values().forEach(inquiry -> inquiry.hear(from, theirs));
    }

    private boolean inquireIfDifferent(ChecksumSample own, ChecksumSample theirs) {
        if (own.sum() != theirs.sum() && !inquiries.containsKey(own.storage())) {
            inquiries.put(own.storage(), new ChecksumPoll(logs, own, clock.nowNanos()));
            if (!doubts.isUndecided(own.storage()) && !doubts.isRecorded(own.storage())) {
                doubts.invalidations.onDifference(own.storage());
            }
        }
        return own.sum() != theirs.sum();
    }

    /** The tables are being replaced, so what was asked about them no longer matters. */
    void forget(Storage storage) {
        inquiries.remove(storage);
        doubts.acquit(storage);
    }

    /** Returns the nanoseconds until it next has work. */
    long poll(long now) {
        ChecksumSample reached = ahead;
        if (reached != null && checksums.disk.hasApplied(reached.place())) {
            ahead = null;
            compareWithLockManager(reached);
        }
        for (Storage storage : Storage.values()) {
            ChecksumPoll inquiry = inquiries.get(storage);
            ChecksumPoll.Outcome outcome =
                    inquiry == null ? ChecksumPoll.Outcome.OPEN : inquiry.poll(now, origins.of(storage));
            if (outcome != ChecksumPoll.Outcome.OPEN) {
                inquiries.remove(storage);
            }
            if (outcome == ChecksumPoll.Outcome.THIS_NODE_DIFFERS) {
                convict(storage, "their checksum");
            } else if (outcome == ChecksumPoll.Outcome.THIS_NODE_AGREES) {
                doubts.acquit(storage);
            } else if (outcome == ChecksumPoll.Outcome.NO_MAJORITY && doubts.onUndecided(storage)) {
                LOG.error(
                        "This node's {} tables differ from another node's, and no majority of the seats says which are"
                                + " right. Bring back any absent seats",
                        label(storage));
            }
        }
        return inquiries.isEmpty() ? Long.MAX_VALUE : ChecksumPoll.REPEAT_NANOS;
    }

    /** The memory tables are rebuilt in either case, since the rows that the node has cached from its disk go with them. */
    void convict(Storage storage, String evidence) {
        divergences++;
        lastDivergence = "the " + label(storage) + " tables differed from a majority's in " + evidence;
        LOG.error("This node has diverged: {}. It stops serving, and is rebuilt from the others", lastDivergence);
        doubts.invalidations.onDifference(storage);
        onDiverged.run();
        checksums.forgetMemory();
        forget(Storage.MEMORY);
        logs.rebuildMemory();
        if (storage == Storage.DISK) {
            logs.rebuildDisk(lastDivergence);
        }
    }

    boolean isInquiring() {
        return !inquiries.isEmpty();
    }

    long divergences() {
        return divergences;
    }

    IntegrityStatus status(long diskComparisons) {
        return new IntegrityStatus(
                comparisons, diskComparisons, divergences, lastDivergence, doubts.isDisputed(), doubts.waitingFor());
    }

    static String label(Storage storage) {
        return storage == Storage.DISK ? "disk" : "memory";
    }
}
