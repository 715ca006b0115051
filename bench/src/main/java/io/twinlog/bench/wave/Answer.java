package io.twinlog.bench.wave;

import io.twinlog.protocol.Version;

/**
 * What the store said to a {@link DeviceCall}.
 *
 * @param applied the device was admitted, or its connection still owned the client ID
 * @param previous the connection that an admission displaced, or {@link Devices#NOBODY}
 * @param subscriptions how many were deleted; for a subscribe, one if it was there already
 */
record Answer(Version version, boolean applied, long previous, long previousBroker, long subscriptions) {
    /** An interactive transaction does not hear how many subscriptions its commit deleted. */
    static final long NOT_TOLD = -1;

    Answer at(Version committed) {
        return new Answer(committed, applied, previous, previousBroker, subscriptions);
    }

    static Answer unchanged(Version version) {
        return new Answer(version, false, Devices.NOBODY, 0, 0);
    }

    static Answer applied(Version version, long subscriptions) {
        return new Answer(version, true, Devices.NOBODY, 0, subscriptions);
    }
}
