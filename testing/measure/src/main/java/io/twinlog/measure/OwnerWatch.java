package io.twinlog.measure;

import io.twinlog.bench.load.Findings;
import io.twinlog.client.Row;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Version;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Listens to the wave's client IDs. For some of them, it checks that each change replaces the owner that the last one left. */
final class OwnerWatch implements Consumer<WatchEvent> {
    private final Map<String, String> owners;
    private final Findings wrong;
    private Version through = Version.ZERO;
    private int gaps;

    /** @param owners of the IDs to check, as the watch begins */
    OwnerWatch(Map<String, String> owners, Findings wrong) {
        this.owners = new HashMap<>(owners);
        this.wrong = wrong;
    }

    static String ownerIn(@Nullable Row row) {
        return row == null ? "" : HexFormat.of().formatHex(row.getBytes("connection"));
    }

    @Override
    public synchronized void accept(WatchEvent event) {
        if (!(event instanceof WatchEvent.Changes batch)) {
            gaps++;
            owners.clear();
            return;
        }
        for (WatchEvent.Change change : batch.changes()) {
            String id = change.row().getString("id");
            if (change.version().compareTo(through) <= 0
                    || (owners.containsKey(id)
                            && !ownerIn(change.oldRow()).equals(owners.put(id, ownerIn(change.newRow()))))) {
                wrong.add("a watch skipped or repeated a change of " + id + " at " + change.version());
            }
        }
        through = batch.through();
    }

    synchronized boolean hasReached(Version version) {
        return through.compareTo(version) >= 0;
    }

    synchronized boolean agreesWith(Map<String, String> table) {
        return table.entrySet().containsAll(owners.entrySet());
    }

    synchronized int gaps() {
        return gaps;
    }
}
