package io.twinlog.ports;

import java.util.function.Consumer;

/** Coverage marks: the paths that tests must know to have run, or not. Only the simulator observes them. */
public enum Coverage {
    CLUSTER_JOINED,
    CLUSTER_WAITS,
    EPOCH_PROPOSED,
    SEATS_CHANGE_BEGUN,
    SEATS_CHANGE_ENDED,
    VOTERS_CHANGED,
    LEAD_HANDED_OVER,
    COMMITS_STALLED,
    DELIVERY_BY_RACK,
    EXAMINATION_BEGUN,

    MEMORY_COPY_BEGUN,
    MEMORY_COPY_STRIPED,
    MEMORY_COPY_TRADED_SOURCES,
    MEMORY_COPY_ENDED,
    FETCH_FELL_OUT_OF_WINDOW,
    LOG_HELD_FOR_LAST_SPARE,

    DISK_COPY_BEGUN,
    DISK_COPY_SOURCE_FAILED,
    DISK_COPY_RESUMED,
    DISK_TAIL_REPLACED,
    DISK_WRITE_FAILED,
    DISK_REOPENED,
    DISK_VOTE_GIVEN_UP,
    DISK_TERM_FENCED,
    ROUTINE_COMPARISON_BEGUN,
    OLD_DISKS_ACCEPTED,

    CHAINED_WRITE_READ,
    HALF_SETTLED_BATCH_LOADED,
    HALF_SETTLED_BATCH_RESET,
    READ_ROUND_REPEATED,

    WATCH_READ_CHANGE_LOG,
    WATCH_HISTORY_READ,

    RESEND_FOUND_IN_MEMORY,
    RESEND_FOUND_ON_DISK,
    RESEND_ERASED;

    private static volatile Consumer<Coverage> observer = _ -> {};

    public static void observe(Consumer<Coverage> everyMark) {
        observer = everyMark;
    }

    public void mark() {
        observer.accept(this);
    }
}
