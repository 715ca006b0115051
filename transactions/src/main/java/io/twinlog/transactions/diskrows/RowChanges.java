package io.twinlog.transactions.diskrows;

import io.twinlog.protocol.Sieve;
import io.twinlog.protocol.StoredRow;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Changes laid over an ordered source of rows. */
public final class RowChanges {
    /** Gives rows in key order until the consumer refuses one; returns true if it reached its end. */
    public interface Source {
        boolean scan(Predicate<StoredRow> consumer);
    }

    /** @param value null for a delete */
    public record Change(byte[] key, byte @Nullable [] value) {}

    /** Gives changes in key order. */
    public interface Cursor {
        /** The first after this key, or with null the first of all. Null if there is none. */
        @Nullable
        Change after(byte @Nullable [] key);
    }

    private RowChanges() {}

    /** Leaves out the changes that the sieve skips, if there is one. Laid over a source, they may leave stale rows that do not match. */
    static Cursor sift(Cursor changes, @Nullable Sieve sieve, byte[] end, boolean descending) {
        if (sieve == null) {
            return changes;
        }
        return key -> {
            byte[] bound = key == null ? null : sieve.skipFrom(key, descending);
            return bound == null
                    ? changes.after(key)
                    : Sieve.isPast(bound, end, descending) ? null : changes.after(bound);
        };
    }

    /** Of the rows that one skip passes, only the first is left, whichever of the source's layers have it. So nodes end a page alike. */
    public static Source sift(Source source, @Nullable Sieve sieve, boolean descending) {
        if (sieve == null) {
            return source;
        }
        return consumer -> source.scan(new Predicate<>() {
            private byte @Nullable [] bound;

            @Override
            public boolean test(StoredRow row) {
                if (bound != null && Sieve.isSkipped(row.key(), row.key().length, bound, descending)) {
                    return true;
                }
                bound = sieve.skipFrom(row.key(), descending);
                return consumer.test(row);
            }
        });
    }

    /**
     * Scans the source as it would be after the changes.
     *
     * @param changes those within the source's range
     */
    public static boolean scan(Source source, Cursor changes, Predicate<StoredRow> consumer) {
        return scan(source, changes, false, consumer);
    }

    /** @param descending whether the source and the cursor both go from the highest key down */
    public static boolean scan(Source source, Cursor changes, boolean descending, Predicate<StoredRow> consumer) {
        int direction = descending ? -1 : 1;
        return scan(source, changes, (change, row) -> direction * Arrays.compareUnsigned(change, row), consumer);
    }

    /** @param order that of the source and the cursor. It is given the key of the cursor's last change, and then a row's */
    public static boolean scan(Source source, Cursor changes, Comparator<byte[]> order, Predicate<StoredRow> consumer) {
        var merge = new Predicate<StoredRow>() {
            @Nullable
            Change change = changes.after(null);

            @Override
            public boolean test(StoredRow row) {
                boolean replaced = false;
                while (change != null && order.compare(change.key(), row.key()) <= 0) {
                    replaced = Arrays.equals(change.key(), row.key());
                    if (!emitChange()) {
                        return false;
                    }
                }
                return replaced || consumer.test(row);
            }

            boolean emitChange() {
                Change emitted = Objects.requireNonNull(change);
                if (emitted.value() != null && !consumer.test(new StoredRow(emitted.key(), emitted.value()))) {
                    return false;
                }
                change = changes.after(emitted.key());
                return true;
            }
        };
        boolean going = source.scan(merge);
        while (going && merge.change != null) {
            going = merge.emitChange();
        }
        return going;
    }
}
