package io.twinlog.ports;

/**
 * The feature levels. Every kind of message between nodes and every kind of log entry belongs to one, and is used only
 * once the cluster has reached it. That lets nodes of two releases work together during an upgrade.
 */
public final class FeatureLevel {
    /** All that release 0.3 sends and stores. A folder or backup of an earlier release is opened at this level. */
    public static final int RELEASE_0_3 = 2;

    /** All that release 0.4 adds. */
    public static final int RELEASE_0_4 = 3;

    /** All that release 0.5 adds. */
    public static final int RELEASE_0_5 = 4;

    /** All that release 0.6 adds. */
    public static final int RELEASE_0_6 = 5;

    /** All that release 0.7 adds. */
    public static final int RELEASE_0_7 = 6;

    /** All that release 0.8 adds. */
    public static final int RELEASE_0_8 = 7;

    /** All that release 0.9 adds. */
    public static final int RELEASE_0_9 = 8;

    /** That of the oldest data, and of a process that has yet to learn its cluster's. */
    public static final int LOWEST = RELEASE_0_3;

    /** No cluster runs below this. Older data is raised to it before the first election. */
    public static final int LOWEST_LIVE = RELEASE_0_7;

    public static final int HIGHEST = RELEASE_0_9;

    private FeatureLevel() {}
}
