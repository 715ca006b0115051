package io.twinlog.node.leader;

import io.twinlog.node.sessions.ResentCall;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Identities;
import io.twinlog.protocol.KeptResults;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.CallId;
import io.twinlog.transactions.state.ClientRecord;
import io.twinlog.transactions.state.DiskOutcomes;
import io.twinlog.transactions.state.MemoryState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;

/** Finds out what became of a call that may have reached a lock manager before. */
final class Resends implements ResentCall.Judge {
    private static final Logger LOG = NodeLog.of(Resends.class);

    private final EngineContext context;
    private final Sequencer sequencer;
    private final DiskCommits diskCommits;

    Resends(EngineContext context, Sequencer sequencer, DiskCommits diskCommits) {
        this.context = context;
        this.sequencer = sequencer;
        this.diskCommits = diskCommits;
    }

    @Override
    public boolean neverRan(ResentCall call, Consumer<Reply> caller) {
        try {
            return call.binding().isLive()
                    && !call.binding().record().isConfirmed(call.sequence())
                    && !answer(caller, call);
        } catch (Failure failure) {
            sequencer.refuse(caller, call.sequence(), failure);
            return false;
        }
    }

    /** Returns whether the call committed, and so is or will be answered. Throws a {@link Failure} if that cannot be said. */
    private boolean answer(Consumer<Reply> caller, ResentCall call) {
        ClientRecord session = call.binding().record();
        CallId id = new CallId(call.binding().clientId(), call.sequence());
        Request.FirstSent firstSent = call.firstSent();
        long epoch = context.memory().epoch();
        ClientRecord.Committed inMemory = session.outcome(id.sequence());
        DiskOutcomes.Committed onDisk = context.disk().outcomes().get(id);
        if (diskCommits.redirect(id, caller)) {
            LOG.debug("A resent call is still committing");
        } else if (inMemory != null) {
            Coverage.RESEND_FOUND_IN_MEMORY.mark();
            LOG.debug("A resent call had committed in memory");
            replay(caller, call, new Reply.Done(id.sequence(), epoch, inMemory.position(), inMemory.result()));
        } else if (onDisk != null) {
            Coverage.RESEND_FOUND_ON_DISK.mark();
            LOG.debug("A resent call had committed on disk");
            long position = onDisk.position() != 0
                    ? onDisk.position()
                    : Objects.requireNonNull(
                            context.memory().outcomes().publishedPositions().get(onDisk.diskIndex()));
            long counterpart = position < Version.END_OF_EPOCH ? onDisk.diskIndex() : 0;
            Reply.Done done = new Reply.Done(id.sequence(), onDisk.epoch(), position, counterpart, onDisk.result());
            diskCommits.whenVersionIsFinal(onDisk.diskIndex(), caller, () -> replay(caller, call, done));
        } else {
            if (!firstSent.session().equals(new Version(epoch, session.openedAt())) && call.mayWrite()) {
                checkLostSession(firstSent, call);
            }
            return false;
        }
        return true;
    }

    private void replay(Consumer<Reply> caller, ResentCall call, Reply.Done done) {
        Version version = new Version(done.epoch(), done.position());
        Identities now = context.memory().schema().identities();
        if (call.isRun() && now.lastChange().compareTo(version) > 0) {
            List<Integer> changed = KeptResults.tablesToName(Results.read(done.result())).stream()
                    .filter(id -> !now.isUnchangedSince(id, version))
                    .toList();
            tablesAt(version, changed)
                    .filter(tables -> !tables.isEmpty())
                    .ifPresent(tables ->
                            sequencer.hold(caller, new Reply.AnswerTables(done.sequence(), Schema.ofOnly(tables))));
        }
        sequencer.hold(caller, done);
    }

    private Optional<List<Table>> tablesAt(Version version, List<Integer> ids) {
        MemoryState memory = context.memory();
        return version.epoch() == memory.epoch() && memory.pastTables().reaches(version.position())
                ? Optional.of(memory.pastTables().at(version.position(), ids, memory.schema()))
                : context.disk().tablesOfOutcome(version, ids);
    }

    /** The session in which the call was first sent is gone, and its memory outcomes with it. */
    private void checkLostSession(Request.FirstSent firstSent, ResentCall call) {
        // The next generation is that of this site when it is fenced.
        if (Generations.of(context.memory().epoch())
                > Generations.of(firstSent.session().epoch()) + 1) {
            throw ErrorCode.UNKNOWN_OUTCOME.failure("the sites were switched while the request was on its way");
        }
        if (firstSent.session().epoch() == context.memory().epoch()
                || context.disk().abandonedThrough() > firstSent.diskPosition()) {
            LOG.debug("The record of a resent call may have been dropped");
            throw ErrorCode.UNKNOWN_OUTCOME.failure("the client was away so long that its records were dropped");
        }
        // A table that is on disk now may have been in memory when the call ran.
        if (call.mayCommitInMemory()
                || (call.isRun()
                        && context.disk()
                                .droppedMemoryTableAfter(
                                        firstSent.diskPosition(),
                                        context.memory().schema()))) {
            Coverage.RESEND_ERASED.mark();
            LOG.debug("A resent call was erased");
            throw ErrorCode.ERASED.failure(
                    "the memory tables were reset while the request was on its way; nothing of it is left");
        }
    }
}
