package io.twinlog.protocol;

/** What became of a request that ended in an error. */
public enum Outcome {
    /** No part of it took effect, or ever will. */
    NOT_APPLIED,
    /** It could write only memory tables and the epoch has changed: committed or not, nothing of it is left. */
    ERASED,
    /** It may or may not have committed. */
    UNKNOWN
}
