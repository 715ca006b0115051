package io.twinlog.transactions.state;

import io.twinlog.protocol.Schema;
import io.twinlog.transactions.commit.Safepoint;

/** Follows the disk rows that the memory log publishes, so that they can be read as of the last one published. */
public interface PublishedRows {
    /** Forgets everything: rows are now published through this disk index, and what led there is not known. */
    void restartAt(Safepoint.Stopped stopped, long diskIndex);

    /** Comes before each publish. */
    void followSchema(Safepoint.Stopped stopped, Schema schema);

    /** The writes may include memory rows, which are of no concern here. */
    void publish(Safepoint.Stopped stopped, long diskIndex, Writes writes);
}
