package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells from the publishes alone whether the credentials have changed, so that a node knows it even if it cannot use its disk. */
public final class CredentialChanges {
    public static final String TABLE = "_credentials";

    /** Hears of the rows that a commit replaces or deletes, before any caller can see a row that was written after it. */
    public interface RowListener {
        void onRows(List<byte[]> keys, Version version);
    }

    private Schema knownSchema = Schema.EMPTY;
    private @Nullable Table table;
    private boolean withheld;
    private Object latest = new Object();
    private Object latestOfAllRows = latest;
    private Runnable listener = () -> {};
    private @Nullable RowListener rowListener;
    private Runnable gapListener = () -> {};

    /** The listener runs at each change, before any caller can see a row that was written after it. */
    public void listen(Runnable newListener) {
        listener = newListener;
    }

    /** @param onGap runs in its place where a copy or a reset has skipped commits, which may have changed any row */
    public void listenForRows(RowListener newListener, Runnable onGap) {
        rowListener = newListener;
        gapListener = onGap;
    }

    /** For the tables that replace these. */
    public void passListenerTo(CredentialChanges successor) {
        successor.listener = listener;
        successor.rowListener = rowListener;
        successor.gapListener = gapListener;
    }

    /** Stands for the last change. It equals no other, of this or any other copy of the tables. */
    public Object latest() {
        return latest;
    }

    /** The same for the changes of which a {@link RowListener} does not hear. */
    public Object latestOfAllRows() {
        return latestOfAllRows;
    }

    @SuppressWarnings("ReferenceEquality") // A schema is never changed in place.
    void onSchema(Schema schema) {
        if (schema != knownSchema) {
            Table now = schema.find(TABLE).orElse(null);
            if (now != table) {
                onChangeOfAllRows();
            }
            table = now;
            knownSchema = schema;
        }
    }

    /** Credentials that were read from rows which are now in doubt count as changed. */
    public void onQuarantine(Quarantine quarantine) {
        boolean before = withheld;
        withheld = table != null && quarantine.tables().containsKey(TableRef.of(table));
        if (withheld && !before) {
            onChangeOfAllRows();
        }
    }

    void onWrites(ByteSource writes, long epoch, long position) {
        boolean changed = false;
        List<byte[]> replaced = null;
        for (Writes write = new Writes(writes); table != null && write.next(); ) {
            if (write.tableId() == table.id()) {
                changed = true;
                if (rowListener != null && write.replacesDiskRow()) {
                    replaced = replaced == null ? new ArrayList<>() : replaced;
                    replaced.add(write.key());
                }
            }
        }
        if (rowListener != null && replaced != null) {
            rowListener.onRows(replaced, new Version(epoch, position));
        }
        if (changed) {
            onChange();
        }
    }

    void onGap() {
        onChangeOfAllRows();
        gapListener.run();
    }

    private void onChangeOfAllRows() {
        latestOfAllRows = new Object();
        onChange();
    }

    private void onChange() {
        latest = new Object();
        listener.run();
    }
}
