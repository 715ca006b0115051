package io.twinlog.core.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.OptionalLong;

/**
 * What the disks keep of the {@linkplain ExpiryClock cluster's time}, so that it can go on after a reset.
 *
 * @param millis a time that the cluster has reached
 * @param leadMillis how far that time was at least ahead of the seats' wall clocks; empty if no majority of them agreed
 */
public record StoredTime(long millis, OptionalLong leadMillis) {
    ByteSink write(ByteSink out) {
        out.writeLong(millis).writeBoolean(leadMillis.isPresent());
        leadMillis.ifPresent(out::writeLong);
        return out;
    }

    static StoredTime read(ByteSource in) {
        return new StoredTime(in.readLong(), in.readBoolean() ? OptionalLong.of(in.readLong()) : OptionalLong.empty());
    }
}
