package io.twinlog.broker;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Version;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A version with the ID of its cluster, so that it keeps its meaning through a restore. It is written {@code CLUSTER@VERSION}. */
record Moment(long cluster, Version version) {
    /** No cluster has this ID. */
    static final Moment BEFORE_ALL = new Moment(0, Version.ZERO);

    static Optional<Moment> parse(@Nullable String text) {
        String[] parts = String.valueOf(text).split("@", -1);
        try {
            return parts.length == 2
                    ? Optional.of(new Moment(Long.parseUnsignedLong(parts[0], 16), Version.parse(parts[1])))
                    : Optional.empty();
        } catch (NumberFormatException | Failure malformed) {
            return Optional.empty();
        }
    }

    /** The present cluster came after any other, even if it was founded anew and its versions are lower. */
    boolean isBefore(Moment other, long presentCluster) {
        return (cluster == presentCluster) == (other.cluster == presentCluster)
                ? version.compareTo(other.version) < 0
                : other.cluster == presentCluster;
    }

    @Override
    public String toString() {
        return Long.toHexString(cluster) + "@" + version;
    }
}
