package io.twinlog.core.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.List;
import java.util.OptionalLong;

/**
 * What the disks keep of the {@linkplain ExpiryClock cluster's time}, so that it can go on after a reset.
 *
 * @param millis a time that the cluster has reached
 * @param leadMillis how far that time was at least ahead of the seats' wall clocks; empty if no majority of them agreed
 * @param dissenters the seats whose clocks were far from that majority's, so that the lead says nothing of them
 */
public record StoredTime(long millis, OptionalLong leadMillis, List<String> dissenters) {
    ByteSink write(ByteSink out) {
        out.writeLong(millis).writeBoolean(leadMillis.isPresent());
        leadMillis.ifPresent(out::writeLong);
        return out.writeList(dissenters, (seat, to) -> to.writeString(seat));
    }

    static StoredTime read(ByteSource in) {
        return new StoredTime(
                in.readLong(),
                in.readBoolean() ? OptionalLong.of(in.readLong()) : OptionalLong.empty(),
                in.readList(ByteSource::readString));
    }
}
