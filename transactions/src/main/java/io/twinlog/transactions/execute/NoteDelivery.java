package io.twinlog.transactions.execute;

import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Value;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Commits one node's notes, but for those that the trail has already. A node sends some again after a failover or its own restart,
 * and never makes two that are equal.
 */
public record NoteDelivery(List<AuditNote> notes) implements Operation {
    /** As many as a node's folder keeps, and a batch. */
    private static final int MOST_RECEIPTS = 1300;

    @Override
    public void run(Workspace workspace, ByteSink result) {
        LockingWorkspace locking = workspace.withLocks();
        locking.note(workspace.state.hasReached(FeatureLevel.RELEASE_0_9) ? takeNew(locking) : notes);
    }

    private List<AuditNote> takeNew(LockingWorkspace workspace) {
        byte[] key = Keys.encode(List.of(Value.of(notes.getFirst().node())));
        byte[] row = workspace.get(TableRef.RECEIPTS, key, true);
        Set<Long> receipts =
                new LinkedHashSet<>(row == null ? List.of() : new ByteSource(row).readList(ByteSource::readLong));
        List<AuditNote> fresh = new ArrayList<>();
        for (AuditNote note : notes) {
            if (receipts.add(note.fingerprint())) {
                fresh.add(note);
            }
        }
        if (!fresh.isEmpty()) {
            List<Long> last = receipts.stream()
                    .skip(Math.max(0, receipts.size() - MOST_RECEIPTS))
                    .toList();
            workspace.overwrite(
                    TableRef.RECEIPTS,
                    key,
                    new ByteSink()
                            .writeList(last, (one, out) -> out.writeLong(one))
                            .toByteArray());
        }
        return fresh;
    }
}
