package io.twinlog.simulation.cluster;

import io.twinlog.cluster.DiskMachine;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.StoredRow;
import java.util.Arrays;
import java.util.List;

/** A disk machine whose whole state is a digest of all that it has applied. */
final class ToyDisk implements DiskMachine {
    private static final byte[] KEY = {StoreKeys.ENGINE};

    long digest;
    private final Ledger ledger;

    ToyDisk(Ledger ledger) {
        this.ledger = ledger;
    }

    @Override
    public void unload() {}

    @Override
    public void load(List<StoredRow> state) {
        digest = state.isEmpty() ? 0 : new ByteSource(state.getFirst().value()).readLong();
    }

    @Override
    public void apply(long index, byte[] command, WriteBatch effects) {
        digest = digest * 31 + Arrays.hashCode(command) + index;
        effects.put(KEY, new ByteSink().writeLong(digest).toByteArray());
        ledger.disk(index, digest);
    }

    @Override
    public void reset(long index, long epoch, WriteBatch effects) {
        apply(index, new ByteSink().writeLong(epoch).toByteArray(), effects);
    }

    @Override
    public void written(long index) {}
}
