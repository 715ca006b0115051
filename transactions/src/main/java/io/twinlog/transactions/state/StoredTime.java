package io.twinlog.transactions.state;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.List;

/**
 * What the disks keep of the {@linkplain ExpiryClock cluster's time}, so that it can go on after a reset.
 *
 * @param millis a time that the cluster has reached
 * @param unconfirmed whether it was taken from wall clocks for data that had none, and no operator has checked those
 */
public record StoredTime(long millis, List<Witness> witnesses, boolean unconfirmed) {
    /**
     * A seat that can tell how much time has passed, until its machine boots again.
     *
     * @param leadMillis how far the cluster's time was at least ahead of that machine's uptime
     */
    public record Witness(String seat, long boot, long leadMillis) {}

    public ByteSink write(ByteSink out) {
        out.writeLong(millis)
                .writeBoolean(false)
                .writeVarLong(0)
                .writeList(
                        witnesses,
                        (witness, to) -> to.writeString(witness.seat)
                                .writeLong(witness.boot)
                                .writeLong(witness.leadMillis));
        return unconfirmed ? out.writeBoolean(true) : out;
    }

    public static StoredTime read(ByteSource in) {
        long millis = in.readLong();
        // Some folders have a lead over the wall clocks here, and the seats that it did not hold for.
        in.skip(in.readBoolean() ? Long.BYTES : 0);
        in.readList(ByteSource::readString);
        return new StoredTime(
                millis,
                in.hasRemaining()
                        ? in.readList(from -> new Witness(from.readString(), from.readLong(), from.readLong()))
                        : List.of(),
                in.hasRemaining() && in.readBoolean());
    }

    void store(WriteBatch effects) {
        effects.put(
                DiskKeys.state(DiskKeys.TIME).toByteArray(),
                write(new ByteSink()).toByteArray());
    }
}
