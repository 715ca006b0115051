package io.twinlog.core.port;

/**
 * The feature levels. Every kind of message between nodes and every kind of log entry belongs to one, and is used only
 * once the cluster has reached it. That lets nodes of two releases work together during an upgrade.
 */
public final class FeatureLevel {
    /** All that releases 0.1 and 0.2 send and store. */
    public static final int RELEASE_0_2 = 1;

    /** All that release 0.3 adds. */
    public static final int RELEASE_0_3 = 2;

    public static final int LOWEST = RELEASE_0_2;
    public static final int HIGHEST = RELEASE_0_3;

    private FeatureLevel() {}
}
