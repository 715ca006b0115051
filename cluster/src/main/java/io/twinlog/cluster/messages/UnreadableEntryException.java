package io.twinlog.cluster.messages;

import io.twinlog.protocol.MalformedException;

/** A committed entry is of a kind or format that this node does not know. The feature level is meant to prevent that. */
public final class UnreadableEntryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnreadableEntryException(String log, long index, MalformedException cause) {
        super("this node cannot read entry " + index + " of the " + log + " log (" + cause.getMessage() + ")", cause);
    }
}
