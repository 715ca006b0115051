package io.twinlog.transactions.execute;

import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Value;
import io.twinlog.transactions.state.ChangeNote;

/** A step that gives the commit its {@link ChangeNote}. It belongs in the part that commits. */
record NoteAction(Operand entry) implements Action {
    @Override
    public void run(CallFrame frame, Workspace workspace, ByteSink result) {
        if (!workspace.state.hasReached(FeatureLevel.RELEASE_0_9)) {
            throw ErrorCode.BAD_REQUEST.failure("a note in a transaction needs feature level 8");
        }
        if (!(frame.decode(entry.evaluate(frame)) instanceof Value.Bytes bytes)) {
            throw ErrorCode.WRONG_TYPE.failure("a note takes bytes");
        }
        try {
            workspace.withLocks().noteChange(ChangeNote.decode(bytes.value()));
        } catch (MalformedException malformed) {
            throw ErrorCode.BAD_REQUEST.failure("a note is malformed: " + malformed.getMessage());
        }
    }
}
