package io.twinlog.server;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;

/**
 * Shares out the process's limit of open files, so that no number of callers can take those that the stores and the
 * other nodes need.
 */
public record OpenFileBudget(int limit) {
    /** For jars, threads' selectors, the stores' logs and the connections between nodes. */
    private static final int OWN = 384;

    private static final int AMPLE_STORE_FILES = 1024;
    private static final int LEAST = 640;
    private static final int MOST_HTTP = 10_000;
    private static final int MOST_STRANGERS = 2048;

    public static OpenFileBudget ofThisProcess() {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        return new OpenFileBudget(Math.clamp(system.getMaxFileDescriptorCount(), 0, 1 << 20));
    }

    public OpenFileBudget checked() throws IOException {
        if (limit < LEAST) {
            throw new IOException("this process may open only " + limit + " files (ulimit -n); a node needs " + LEAST);
        }
        return this;
    }

    /** The number of files that each of the two stores may open. */
    public int storeFiles() {
        return Math.min(AMPLE_STORE_FILES, limit / 8);
    }

    private int tenthOfConnections() {
        return (limit - OWN - 2 * storeFiles()) / 10;
    }

    public int httpConnections() {
        return Math.min(MOST_HTTP, 2 * tenthOfConnections());
    }

    /** The sockets to other nodes of the clients that serve HTTP callers, or the application around the node. */
    public int ownClientSockets() {
        return tenthOfConnections();
    }

    public int clients() {
        return 6 * tenthOfConnections();
    }

    /** Connections to the seat's port that have not yet said who they are. As many again may be on their way out. */
    public int strangers() {
        return Math.min(MOST_STRANGERS, tenthOfConnections() / 2);
    }
}
