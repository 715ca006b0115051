package io.twinlog.cluster;

/** Ends a node that was started on the data folder of another cluster, or of a later release. It is no bug. */
public final class ForeignFolderException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ForeignFolderException(String message) {
        super(message);
    }
}
