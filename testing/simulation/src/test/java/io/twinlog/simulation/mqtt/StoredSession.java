package io.twinlog.simulation.mqtt;

import java.util.Set;
import java.util.TreeSet;

/** What a broker keeps on its disk for one client ID. */
final class StoredSession {
    /** Empty if it is from before the broker had Twinlog. */
    String stamp;

    final Set<String> subscriptions = new TreeSet<>();

    /** The numbers of the QoS 2 messages that it has published, and that the device has not released here. */
    final Set<Integer> openNumbers = new TreeSet<>();

    // Only the oracle knows the rest.
    /** Whoever last had it. */
    String user;

    boolean isFromBeforeTwinlog;

    /** When the latest connection began with which its device was told of another session, or of none. Zero until then. */
    long supersededAt;

    StoredSession(String stamp, String user) {
        this.stamp = stamp;
        this.user = user;
    }

    /** As on Aedes, a session with no subscription has nothing that a CONNACK could promise. */
    boolean isPresent() {
        return !subscriptions.isEmpty();
    }
}
