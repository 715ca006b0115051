package io.twinlog.server.storage;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Takes a few more writes into the {@link RedoLog} alone, after RocksDB has refused one. That file never grows, so an
 * election that is under way when the disks fill can still finish. RocksDB gets the writes when it is next opened.
 */
final class RedoReserve {
    private static final int MOST_WRITES = 32;

    private final RedoLog redo;
    private final IOException refusal;
    private final List<WriteBatch> taken;
    private long end;
    private int writesLeft = MOST_WRITES;

    /**
     * @param refused are in the redo log already
     * @param end the sequence number of their last change
     */
    RedoReserve(RedoLog redo, List<WriteBatch> refused, long end, IOException refusal) throws DamageException {
        if (refusal instanceof DamageException damage) {
            throw damage;
        }
        this.redo = redo;
        this.refusal = refusal;
        this.taken = new CopyOnWriteArrayList<>(refused);
        this.end = end;
    }

    IOException refusal() {
        return refusal;
    }

    /** Returns once the batches are durable, and throws the refusal if the reserve cannot take them. */
    void write(List<WriteBatch> batches) throws IOException {
        end += batches.stream().mapToInt(batch -> batch.changes().size()).sum();
        if (writesLeft-- <= 0 || !redo.append(batches, end)) {
            writesLeft = 0;
            throw refusal;
        }
        taken.addAll(batches);
    }

    /** All that RocksDB lacks. From any thread. */
    WriteBatch writes() {
        ByteSink all = new ByteSink();
        taken.forEach(batch -> batch.write(all));
        return new WriteBatch().readAll(new ByteSource(all.toByteArray()));
    }
}
