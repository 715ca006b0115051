package io.twinlog.simulation.cluster;

import io.twinlog.cluster.MemoryMachine;
import io.twinlog.cluster.MemoryMachine.CopyPart;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.HistoryId;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/** A memory machine of a few cells, each a digest of its own history, which are copied one to a part. */
final class ToyMemory implements MemoryMachine {
    private final Ledger ledger;
    private final long[] cells = new long[8];
    private long epoch;
    private long applied;
    private boolean whole;

    ToyMemory(Ledger ledger) {
        this.ledger = ledger;
    }

    long digest() {
        return Arrays.hashCode(cells);
    }

    @Override
    public void clear(HistoryId history, long hashSeed) {
        if (history.epoch() < epoch) {
            throw new AssertionError("the epoch went back");
        }
        Arrays.fill(cells, 0);
        epoch = history.epoch();
        applied = 0;
        whole = true;
    }

    @Override
    public long oldestEntryInUse() {
        return Long.MAX_VALUE;
    }

    @Override
    public void apply(long index, ByteBuffer payload) {
        byte[] entry = new ByteSource(payload).readRaw(payload.remaining());
        int cell = Math.floorMod(entry[0], cells.length);
        cells[cell] = cells[cell] * 31 + Arrays.hashCode(entry) + index;
        applied = index;
        if (whole) {
            ledger.memory(epoch, index, digest());
        }
    }

    @Override
    public void readCopy(byte[] cursor, Consumer<CopyPart> done) {
        int cell = cursor.length == 0 ? 0 : cursor[0];
        boolean wanted = cursor.length < 3 || cell % cursor[2] == cursor[1];
        byte[] content =
                wanted ? new ByteSink().writeByte(cell).writeLong(cells[cell]).toByteArray() : new byte[0];
        done.accept(new CopyPart(applied, content, cell + 1 < cells.length ? new byte[] {(byte) (cell + 1)} : null));
    }

    @Override
    public void installCopy(CopyPart part) {
        ByteSource in = new ByteSource(part.content());
        if (in.hasRemaining()) {
            cells[in.readByte()] = in.readLong();
        }
        applied = part.index();
        whole = part.next() == null;
    }

    @Override
    public void onMessage(String fromAddress, byte[] message) {}
}
