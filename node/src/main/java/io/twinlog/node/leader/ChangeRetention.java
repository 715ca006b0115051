package io.twinlog.node.leader;

import java.time.Duration;

/** How much the change log keeps: the commits of so long a time, unless they take more than so many bytes. */
public record ChangeRetention(Duration time, long bytes) {
    public static final ChangeRetention DEFAULT = new ChangeRetention(Duration.ofHours(24), 1L << 30);
}
