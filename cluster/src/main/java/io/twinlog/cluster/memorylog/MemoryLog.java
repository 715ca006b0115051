package io.twinlog.cluster.memorylog;

import io.twinlog.cluster.messages.PeerMessage.Stripe;
import io.twinlog.raft.Ballot;
import io.twinlog.raft.Entry;
import io.twinlog.raft.LogStorage;
import io.twinlog.raft.Position;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Raft's storage for the memory log. Its voter dies with its memory, so a write has nothing to wait for but room. */
final class MemoryLog implements LogStorage {
    private final EpochTables tables;
    private final BooleanSupplier congested;
    private @Nullable Runnable heldAcknowledgement;

    /** @param congested while true, nothing more is acknowledged, which is what stops the leader from filling our heap */
    MemoryLog(EpochTables tables, BooleanSupplier congested) {
        this.tables = tables;
        this.congested = congested;
    }

    @Override
    public void write(Ballot ballot, List<Entry> entries, Runnable durable) {
        heldAcknowledgement = durable;
        releaseAcknowledgement();
    }

    boolean holdsAcknowledgement() {
        return heldAcknowledgement != null;
    }

    /** Returns whether there was one to release, and room for it. */
    boolean releaseAcknowledgement() {
        Runnable durable = heldAcknowledgement;
        if (durable == null || congested.getAsBoolean()) {
            return false;
        }
        heldAcknowledgement = null;
        durable.run();
        return true;
    }

    @Override
    public Position archiveStart() {
        return tables.positionAt(tables.windowStart());
    }

    @Override
    public void readArchive(long afterIndex, int maxBytes, Consumer<Archived> done) {
        done.accept(new Archived(
                tables.positionAt(afterIndex),
                tables.entriesAfter(afterIndex, tables.applied(), maxBytes, Stripe.ALL)));
    }
}
