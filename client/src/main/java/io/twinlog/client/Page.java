package io.twinlog.client;

import io.twinlog.protocol.Version;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one scan, as they were at one version. If there are more, {@link #next} says how to read them.
 *
 * @param skip null unless a filter has tested rows beyond these, or they have only chosen columns. It moves a scan past them
 */
public record Page(
        List<Row> rows,
        boolean more,
        Version version,
        @Nullable UnaryOperator<Scan> skip) {
    public Page(List<Row> rows, boolean more, Version version) {
        this(rows, more, version, null);
    }

    /** The scan that gave this page, moved on to the next. It fails once the table is dropped, its order has changed, or it is in memory and was reset. */
    public Scan next(Scan scan) {
        return skip != null ? skip.apply(scan) : scan.after(rows.get(rows.size() - 1), version.epoch());
    }
}
