package io.twinlog.server.storage;

import java.io.IOException;

/**
 * A failure that may come from a bad block, or from something that passes, such as a lost path to the disk or a lack of
 * file handles. The store stops as after a refused write, and {@link SurfaceScan} decides before it is reopened.
 */
final class SuspectFilesException extends IOException {
    private static final long serialVersionUID = 1;

    SuspectFilesException(Exception cause) {
        super(cause.getMessage(), cause);
    }
}
