package io.twinlog.client;

import io.twinlog.protocol.DeleteCause;
import io.twinlog.protocol.Version;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a {@link Watch} tells its listener. */
public sealed interface WatchEvent {
    /**
     * Whole transactions, in commit order. The list is empty when only the version has moved.
     *
     * @param through no change up to this version is still to come, so another watch can resume after it. To store
     *     it, use {@link Version#toCursor}
     */
    record Changes(List<Change> changes, Version through) implements WatchEvent {}

    /**
     * The epoch changed, and the watch goes on from the start of the new one. A memory table is now empty, and its last changes
     * may have been missed. A disk table keeps its rows, and a {@link Gap} comes first if any change was missed.
     */
    record Reset(Version start) implements WatchEvent {}

    /** The watcher fell too far behind, and changes up to this version were missed. The watch goes on after it. */
    record Gap(Version resumesAfter) implements WatchEvent {}

    /** The watch cannot go on: its table was dropped, its rights were taken away, or the client was closed. */
    record Ended(TwinlogException cause) implements WatchEvent {}

    /**
     * One row's change. There is no old row for an insert, and no new one for a delete.
     *
     * @param cause why the row went; null unless it is a delete
     * @param time of its commit, by the lock manager's clock; null if that wrote no disk table
     */
    record Change(
            Version version,
            @Nullable Row oldRow,
            @Nullable Row newRow,
            @Nullable DeleteCause cause,
            @Nullable Instant time) {
        public Change(Version version, @Nullable Row oldRow, @Nullable Row newRow, @Nullable DeleteCause cause) {
            this(version, oldRow, newRow, cause, null);
        }

        /** The new row, or for a delete the old one. */
        public Row row() {
            return newRow != null ? newRow : Objects.requireNonNull(oldRow);
        }
    }
}
