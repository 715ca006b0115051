package io.twinlog.core.manager;

import io.twinlog.core.port.NodeLog;
import io.twinlog.core.state.CallId;
import io.twinlog.core.state.ClientRecord;
import io.twinlog.core.state.DiskState;
import io.twinlog.core.worker.HandedCall;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import java.util.Objects;
import org.slf4j.Logger;

/** Finds out what became of a call that may have reached a lock manager before. */
final class Resends {
    private static final Logger LOG = NodeLog.of(Resends.class);

    private final EngineContext context;
    private final Sequencer sequencer;
    private final DiskCommits diskCommits;

    Resends(EngineContext context, Sequencer sequencer, DiskCommits diskCommits) {
        this.context = context;
        this.sequencer = sequencer;
        this.diskCommits = diskCommits;
    }

    /**
     * Returns true if the call committed, and so is or will be answered; false if it never ran and may run now. Throws
     * a {@link Failure} if neither can be said.
     */
    boolean answer(Link link, ClientRecord session, CallId id, Request.FirstSent firstSent, HandedCall call) {
        long epoch = context.memory().epoch();
        ClientRecord.Committed inMemory = session.outcome(id.sequence());
        DiskState.Committed onDisk = context.disk().outcomes().get(id);
        if (diskCommits.redirect(id, link)) {
            LOG.debug("A resent call is still committing");
        } else if (inMemory != null) {
            LOG.debug("A resent call had committed in memory");
            sequencer.hold(link, new Reply.Done(id.sequence(), epoch, inMemory.position(), inMemory.result()));
        } else if (onDisk != null) {
            LOG.debug("A resent call had committed on disk");
            long position = onDisk.position() != 0
                    ? onDisk.position()
                    : Objects.requireNonNull(
                            context.memory().outcomes().publishedPositions().get(onDisk.diskIndex()));
            sequencer.hold(link, new Reply.Done(id.sequence(), onDisk.epoch(), position, onDisk.result()));
        } else {
            if (!firstSent.session().equals(new Version(epoch, session.openedAt())) && mayWrite(call)) {
                checkLostSession(firstSent, call);
            }
            return false;
        }
        return true;
    }

    /** The session in which the call was first sent is gone, and its memory outcomes with it. */
    private void checkLostSession(Request.FirstSent firstSent, HandedCall call) {
        Command command = call.request().command();
        if (firstSent.session().epoch() == context.memory().epoch()
                || context.disk().abandonedThrough() > firstSent.diskPosition()) {
            LOG.debug("The record of a resent call may have been dropped");
            throw ErrorCode.UNKNOWN_OUTCOME.failure("the client was away so long that its records were dropped");
        }
        Schema schema = context.memory().schema();
        // A table that is on disk now may have been in memory when the call ran.
        boolean mayCommitInMemory = command instanceof Command.Run
                ? call.program().mayCommitInMemory(schema)
                        || context.disk().droppedMemoryTableAfter(firstSent.diskPosition(), schema)
                : command instanceof Command.Part
                        || command instanceof Command.GrantLease
                        || command instanceof Command.EndLease;
        if (mayCommitInMemory) {
            LOG.debug("A resent call was erased");
            throw ErrorCode.ERASED.failure(
                    "the memory tables were reset while the request was on its way; nothing of it is left");
        }
    }

    private static boolean mayWrite(HandedCall call) {
        return switch (call.request().command()) {
            case Command.Run _ -> call.program().mayWrite();
            case Command.Part part -> part.ending() == Command.Ending.COMMIT;
            case Command.ReadSchema _ -> false;
            case Command.RenewLease _ -> false;
            default -> true;
        };
    }
}
