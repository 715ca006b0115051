package io.twinlog.transactions.execute;

import io.twinlog.protocol.Sieve;
import io.twinlog.storage.memory.RowVisitor;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** A scan of a memory table through a {@link Sieve}, as a series of plain scans. */
final class SiftedVisit implements RowVisitor {
    private final Sieve sieve;
    private final boolean descending;
    private final RowVisitor visitor;

    /** Null unless it is skipping. */
    private byte @Nullable [] bound;

    private boolean refused;

    private SiftedVisit(Sieve sieve, boolean descending, RowVisitor visitor) {
        this.sieve = sieve;
        this.descending = descending;
        this.visitor = visitor;
    }

    /** Like the plain scan, it returns false if the visitor refused a row. */
    static boolean run(KeyRange whole, Sieve sieve, RowVisitor visitor, BiPredicate<KeyRange, RowVisitor> plainScan) {
        SiftedVisit visit = new SiftedVisit(sieve, whole.descending(), visitor);
        KeyRange rest = whole;
        while (!rest.isEmpty() && !plainScan.test(rest, visit)) {
            if (visit.refused || visit.bound == null) {
                return false;
            }
            rest = rest.resumedAt(visit.bound);
        }
        return true;
    }

    /** The next row often lies beyond the bound already, so it seeks only once it has seen one that does not. */
    @Override
    public boolean visit(byte[] row, int keyLength, int valueLength) {
        if (bound != null && Sieve.isSkipped(row, keyLength, bound, descending)) {
            return false;
        }
        bound = sieve.skipFrom(row, descending);
        refused = !visitor.visit(row, keyLength, valueLength);
        return !refused;
    }
}
