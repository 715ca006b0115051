package io.twinlog.checker.features;

import io.twinlog.checker.features.Increment.Table;
import io.twinlog.checker.history.Stamp;
import java.util.List;

/** All that one reader of changes heard, through one watch or through several that each resumed the last. */
public record WatchRecord(List<Table> tables, Stamp after, List<Event> events) {
    public sealed interface Event {
        /** Where the watch stands afterwards. */
        Stamp through();
    }

    public record Change(long oldCount, Increment to) {}

    public record Changes(List<Change> changes, Stamp through) implements Event {}

    /** The reader closed its watch, and opened another where that one stood. */
    public record Resumed(Stamp through) implements Event {}

    public record Reset(Stamp through) implements Event {}

    public record Gap(Stamp through) implements Event {}
}
