package io.twinlog.workload;

import io.twinlog.checker.history.Space;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Watch.Change;
import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Watches one table for the whole run. Each announced reset or gap begins a new record. */
final class Watcher {
    private final Context context;
    private final Space space;
    private final List<Change> changes = new ArrayList<>();
    private final List<WatchEvent> early = new ArrayList<>();
    private @Nullable Watch watch;
    private Stamp after = Stamp.NONE;
    private Stamp through = Stamp.NONE;

    Watcher(Context context, Space space) {
        this.context = context;
        this.space = space;
    }

    Space space() {
        return space;
    }

    void start(ListTables tables) {
        Twinlog client = context.client(space.ordinal());
        context.insist(
                () -> client.watchAsync(tables.name(space), List.of(), null, event -> context.soon(() -> hear(event))),
                started -> {
                    watch = started;
                    after = Context.stamp(started.start());
                    through = after;
                    early.forEach(this::hear);
                });
    }

    private void hear(WatchEvent event) {
        if (watch == null) {
            early.add(event);
            return;
        }

        switch (event) {
            case WatchEvent.Changes batch -> {
                batch.changes().forEach(this::note);
                through = Context.stamp(batch.through());
            }
            case WatchEvent.Reset reset -> {
                if (space == Space.DISK && through.epoch() < reset.start().epoch()) {
                    through = Stamp.epochOnly(through.epoch());
                }
                beginAgain(reset.start());
            }
            case WatchEvent.Gap gap -> beginAgain(gap.resumesAfter());
            case WatchEvent.Ended ended ->
                context.problem("a watch ended: " + ended.cause().getMessage());
        }
    }

    private void note(WatchEvent.Change change) {
        changes.add(new Change(
                Context.stamp(change.version()),
                ListTables.key(space, change.row()),
                ListTables.list(Optional.ofNullable(change.oldRow())),
                ListTables.list(Optional.ofNullable(change.newRow()))));
    }

    private void beginAgain(Version start) {
        record();
        after = Context.stamp(start);
        through = after;
    }

    private void record() {
        if (after.epoch() != through.epoch()) {
            context.problem("a watch went from " + after + " to " + through + " and told of no reset");
        }
        context.history.add(new io.twinlog.checker.history.Watch(space, after, through, List.copyOf(changes)));
        changes.clear();
    }

    boolean hasReached(Stamp stamp) {
        return watch == null || through.compareTo(stamp) >= 0;
    }

    void close() {
        if (watch != null) {
            watch.close();
            record();
        }
    }
}
