package io.twinlog.server.warmup;

import io.twinlog.client.Options;

/** The cluster that a {@link WarmupLoad} calls. */
interface WarmupStage {
    /** How to connect to it. */
    Options options();

    /** Holds its nodes up for a moment, if it can, so that calls pile up. */
    default void pause() {}

    /** Moves the lead, if it can. */
    default void handOver() {}
}
