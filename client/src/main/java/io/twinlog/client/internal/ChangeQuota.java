package io.twinlog.client.internal;

/** Bounds the changes that listeners have yet to finish with. A batch that does not fit is fetched again later. */
public interface ChangeQuota {
    /** @param held what the same watch's listener has yet to finish with */
    boolean hasRoom(long held, long bytes);

    /** Whether a watch that holds nothing should ask again for the batch that it declined. */
    boolean mayResume(long declinedBytes, long promisedToOthers);

    /** Any thread may call it. The amount is negative when a listener has finished. */
    void add(long bytes);
}
