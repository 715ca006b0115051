package io.twinlog.broker;

import io.twinlog.client.Twinlog;
import org.jspecify.annotations.Nullable;

/**
 * The time in which the tables have lost no commit. A restore begins a new one, and so does a forced switch of sites. Wherever this
 * package speaks of a restore, it means both.
 *
 * @param forcedEpoch see {@link Twinlog#forcedEpoch}
 */
record History(long cluster, long forcedEpoch) {
    /** As of the client's last answer. */
    static History of(Twinlog db) {
        return new History(db.clusterId(), db.forcedEpoch());
    }

    boolean has(@Nullable Moment moment) {
        return moment != null && moment.cluster() == cluster && moment.version().epoch() >= forcedEpoch;
    }
}
