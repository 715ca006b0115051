package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;

/**
 * How well a follower would lead, by what it has lately seen of the other followers.
 *
 * @param lateNanos how late its loop wakes
 * @param pathNanos the round trip within which it reaches a majority
 * @param stallsPerThousand how many of a thousand probes to that majority are held up, as by a lost packet
 */
public record HealthReport(long lateNanos, long pathNanos, long stallsPerThousand) {
    void write(ByteSink out) {
        out.writeVarLong(lateNanos).writeVarLong(pathNanos).writeVarLong(stallsPerThousand);
    }

    static HealthReport read(ByteSource in) {
        return new HealthReport(in.readVarLong(), in.readVarLong(), in.readVarLong());
    }
}
