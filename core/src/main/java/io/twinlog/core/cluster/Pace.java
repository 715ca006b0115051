package io.twinlog.core.cluster;

import io.twinlog.raft.Tuning;

/** Every interval of this layer, in nanoseconds. All follow from the one setting for a leader's silence. */
record Pace(long silence) {
    long heartbeat() {
        return silence / 4;
    }

    /** Between beacons, and between looks at the cluster, while all is well. */
    long calm() {
        return 7 * heartbeat();
    }

    /** The same while there is no lock manager or a node is joining; also the pause before asking another source. */
    long urgent() {
        return silence / 16;
    }

    /** A node that has not been heard for this long is silent, and a request that is not answered is repeated. */
    long patience() {
        return silence * 4;
    }

    /** How long news that nobody waits for may be held, so that more can share its message. */
    long notice() {
        return silence / 400;
    }

    Tuning tuning(ClusterSettings.Sizes sizes) {
        return new Tuning(heartbeat(), silence, silence / 40, notice(), sizes.appendBytes(), sizes.inFlightBytes());
    }
}
