package io.twinlog.bench.load;

/** The kinds of traffic that are measured apart. */
public enum Flow {
    /** What the run's rate stands for. */
    MAIN,
    /** The disk and mixed transactions beside it. */
    DISK,
    /** The current reads beside it. */
    READS,
    /** The writes of rows that expire, beside it. */
    EXPIRING
}
