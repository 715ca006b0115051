package io.twinlog.simulation.schema;

import io.twinlog.client.PresentRows;
import io.twinlog.client.Row;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The column {@code count} by the column {@code id}, as a watch that begins with the present rows tells them. */
public final class WatchedCopy implements PresentRows, Consumer<WatchEvent> {
    private final boolean onDisk;
    private final Map<String, Long> counts = new TreeMap<>();
    private final List<String> flaws = new ArrayList<>();
    private boolean hasBegun;
    private boolean isListed;
    private int gaps;

    public WatchedCopy(boolean onDisk) {
        this.onDisk = onDisk;
    }

    @Override
    public void onRows(List<Row> rows) {
        hasBegun = true;
        for (Row row : rows) {
            if (counts.put(row.getString("id"), row.getLong("count")) != null || isListed) {
                flaws.add(row + " came twice, or late");
            }
        }
    }

    @Override
    public void onListed(Version version) {
        hasBegun = true;
        isListed = true;
    }

    @Override
    public void accept(WatchEvent event) {
        switch (event) {
            case WatchEvent.Changes batch -> batch.changes().forEach(this::apply);
            case WatchEvent.Reset _ -> counts.keySet().removeIf(_ -> !onDisk);
            case WatchEvent.Gap _ -> {
                counts.clear();
                isListed = false;
                gaps++;
            }
            case WatchEvent.Ended ended -> flaws.add("it ended: " + ended.cause());
        }
    }

    private void apply(WatchEvent.Change change) {
        String id = change.row().getString("id");
        Long held = change.newRow() == null
                ? counts.remove(id)
                : counts.put(id, change.newRow().getLong("count"));
        if (!Objects.equals(
                held, change.oldRow() == null ? null : change.oldRow().getLong("count"))) {
            flaws.add(change + " does not follow from " + held);
        }
    }

    public Map<String, Long> counts() {
        return counts;
    }

    /** What it was told that cannot be so. */
    public List<String> flaws() {
        return flaws;
    }

    public boolean hasBegun() {
        return hasBegun;
    }

    public boolean isListed() {
        return isListed;
    }

    public int gaps() {
        return gaps;
    }
}
