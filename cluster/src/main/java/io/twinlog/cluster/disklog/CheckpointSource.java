package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.messages.PeerMessage.CheckpointPart;
import io.twinlog.cluster.messages.PeerMessage.CheckpointPull;
import io.twinlog.ports.Lane;
import io.twinlog.ports.NodeLog;
import io.twinlog.ports.Store;
import io.twinlog.protocol.ByteSource;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Gives checkpoints of the table store to joiners, part by part. */
final class CheckpointSource {
    private static final Logger LOG = NodeLog.of(CheckpointSource.class);
    private static final int MAX_CHECKPOINTS = 4;
    /** A checkpoint pins files, so one that nobody asks for is let go after this many times the usual patience. */
    private static final int IDLE_PATIENCES = 10;

    private static final class Lent {
        final String borrower;
        Store.@Nullable Checkpoint checkpoint;
        long askedAt;

        Lent(String borrower) {
            this.borrower = borrower;
        }
    }

    private final ClusterContext context;
    private final Map<Long, Lent> lent = new LinkedHashMap<>();

    CheckpointSource(ClusterContext context) {
        this.context = context;
    }

    void onPull(String from, CheckpointPull pull, @Nullable DiskMember member) {
        Lent loan = lent.get(pull.id());
        if (loan == null && pull.part() == 0) {
            release(other -> other.borrower.equals(from));
        }
        if (member == null || !member.mayBeCopied() || (loan == null && !canLend(pull, member))) {
            context.send(from, Lane.BULK, new CheckpointPart(pull.id(), pull.part(), 0, null));
            return;
        }
        if (loan == null) {
            lend(from, pull, member);
        } else {
            serve(loan, pull, member);
        }
    }

    void releaseIdle() {
        release(loan -> context.now() - loan.askedAt > IDLE_PATIENCES * context.intervals.patience());
    }

    void releaseAll() {
        release(_ -> true);
    }

    private boolean canLend(CheckpointPull pull, DiskMember member) {
        return pull.part() == 0
                && lent.size() < MAX_CHECKPOINTS
                && member.applied() >= pull.atLeast()
                && resumePoint(pull)
                        .map(point -> ResumedCheckpoint.isPossible(member, point))
                        .orElse(true);
    }

    private static Optional<ResumePoint> resumePoint(CheckpointPull pull) {
        return Optional.of(new ByteSource(pull.resumeAt()))
                .filter(ByteSource::hasRemaining)
                .map(ResumePoint::read);
    }

    private void lend(String from, CheckpointPull pull, DiskMember member) {
        LOG.info("Sending the disk tables to {}", from);
        Lent loan = new Lent(from);
        loan.askedAt = context.now();
        lent.put(pull.id(), loan);
        Consumer<Store.Checkpoint> made = checkpoint -> {
            if (loan.equals(lent.get(pull.id()))) {
                loan.checkpoint = checkpoint;
                serve(loan, pull, member);
            } else {
                checkpoint.release();
            }
        };
        resumePoint(pull)
                .ifPresentOrElse(
                        point -> ResumedCheckpoint.open(context, member, point, made, () -> release(loan::equals)),
                        () -> context.ports.tableStore().checkpoint(made));
    }

    private void serve(Lent loan, CheckpointPull pull, DiskMember member) {
        loan.askedAt = context.now();
        if (loan.checkpoint != null) {
            loan.checkpoint.read(
                    pull.part(),
                    content -> context.send(
                            loan.borrower,
                            Lane.BULK,
                            new CheckpointPart(pull.id(), pull.part(), member.group.raft.term(), content)));
        }
    }

    private void release(Predicate<Lent> which) {
        lent.values().removeIf(loan -> {
            boolean released = which.test(loan);
            if (released && loan.checkpoint != null) {
                loan.checkpoint.release();
            }
            return released;
        });
    }
}
