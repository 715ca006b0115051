package io.twinlog.client;

import io.twinlog.protocol.Version;
import java.util.List;

/** The rows of one scan, as they were at one version. If there are more, {@link #next} says how to read them. */
public record Page(List<Row> rows, boolean more, Version version) {
    /** The scan that gave this page, moved on to the next. It fails once the table is dropped, its order has changed, or it is in memory and was reset. */
    public Scan next(Scan scan) {
        return scan.after(rows.get(rows.size() - 1), version.epoch());
    }
}
