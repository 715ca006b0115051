package io.twinlog.server.disk;

import io.twinlog.protocol.StoredRow;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Changes laid over an ordered source of rows. */
public final class RowChanges {
    /** Gives rows in key order until the consumer refuses one; returns true if it reached its end. */
    public interface Source {
        boolean scan(Predicate<StoredRow> consumer);
    }

    private RowChanges() {}

    /**
     * Scans the source as it would be after the changes.
     *
     * @param changes those within the source's range
     * @param value the row after a change, or null for a delete
     */
    public static <T> boolean scan(
            Source source,
            NavigableMap<byte[], T> changes,
            Function<T, byte @Nullable []> value,
            Predicate<StoredRow> consumer) {
        var merge = new Predicate<StoredRow>() {
            final Iterator<Map.Entry<byte[], T>> rest = changes.entrySet().iterator();
            Map.@Nullable Entry<byte[], T> change = rest.hasNext() ? rest.next() : null;

            @Override
            public boolean test(StoredRow row) {
                boolean replaced = false;
                while (change != null && Arrays.compareUnsigned(change.getKey(), row.key()) <= 0) {
                    replaced = Arrays.equals(change.getKey(), row.key());
                    if (!emitChange()) {
                        return false;
                    }
                }
                return replaced || consumer.test(row);
            }

            boolean emitChange() {
                Map.Entry<byte[], T> emitted = Objects.requireNonNull(change);
                change = rest.hasNext() ? rest.next() : null;
                byte[] changed = value.apply(emitted.getValue());
                return changed == null || consumer.test(new StoredRow(emitted.getKey(), changed));
            }
        };
        boolean going = source.scan(merge);
        while (going && merge.change != null) {
            going = merge.emitChange();
        }
        return going;
    }
}
