package io.twinlog.broker;

/** What has become of a stored session. */
public enum Fate {
    /** It is the session as its device last had it. So is none at all. */
    CURRENT,
    /** The device has been on another broker since. It must not be resumed, but its queued messages were never delivered. */
    OUTDATED,
    /** A clean start has ended it, with its messages. */
    ENDED
}
