package io.twinlog.protocol.program;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One step of a {@link Program}. Maps go from a column's name to its value. A quiet step returns no result. */
public sealed interface Step {
    sealed interface OnTable extends Step {
        String table();

        boolean writes();
    }

    enum RowOperation {
        GET,
        /** A get that takes the lock of a write, which saves an interactive transaction from upgrading it. */
        GET_FOR_UPDATE,
        /** Replaces the whole row. Columns left out get their defaults, or null. */
        PUT,
        /** A put that fails the transaction if the row exists. */
        INSERT,
        /** Sets the given columns of a row that exists, and keeps the others and the lease. */
        UPDATE,
        /** An update that starts from a row of nulls if there is none. Adding to a number is one of these. */
        UPSERT,
        DELETE;

        public boolean writes() {
            return this != GET && this != GET_FOR_UPDATE;
        }
    }

    /**
     * Works on one row, and returns it as it was before.
     *
     * @param values the whole key, and for a write any other columns, among which may be {@link io.twinlog.protocol.Table#TTL}
     * @param expect if given, the transaction fails unless the row exists with these values
     * @param lease for a write to a memory table, the {@link io.twinlog.protocol.LeaseId#toValue lease} of the row
     */
    record Row(
            RowOperation operation,
            String table,
            Map<String, Expression> values,
            @Nullable Map<String, Expression> expect,
            @Nullable Expression lease,
            boolean quiet)
            implements OnTable {
        @Override
        public boolean writes() {
            return operation.writes();
        }
    }

    /**
     * Which rows a scan or a count takes within its bounds, and in which direction.
     *
     * @param startsWith empty, or the first characters or bytes of the column that follows the prefix
     * @param where a test of each row within the bounds, whose columns are {@link Expression.RowColumn}s
     * @param columns those that a scan returns, or none for all
     */
    record Selection(
            boolean descending,
            Map<String, Expression> startsWith,
            @Nullable Condition where,
            List<String> columns) {
        public static final Selection NONE = new Selection(false, Map.of(), null);

        public Selection(boolean descending, Map<String, Expression> startsWith, @Nullable Condition where) {
            this(descending, startsWith, where, List.of());
        }
    }

    /**
     * Returns a page of rows in the order of the key, or of an index (its columns, then the key). Each of the four
     * maps gives leading columns of that order, and is empty when not used.
     *
     * @param prefix only rows with these values
     * @param from only rows at or above these values
     * @param to only rows below these values
     * @param after continues an earlier page: all the ordering columns of its last row
     * @param origin the client's note of where that page came from. It is not sent
     */
    record Scan(
            String table,
            @Nullable String index,
            Map<String, Expression> prefix,
            Map<String, Expression> from,
            Map<String, Expression> to,
            Map<String, Expression> after,
            int limit,
            boolean quiet,
            Selection selection,
            @Nullable Object origin)
            implements OnTable {
        public Scan(
                String table,
                @Nullable String index,
                Map<String, Expression> prefix,
                Map<String, Expression> from,
                Map<String, Expression> to,
                Map<String, Expression> after,
                int limit,
                boolean quiet) {
            this(table, index, prefix, from, to, after, limit, quiet, Selection.NONE, null);
        }

        @Override
        public boolean writes() {
            return false;
        }
    }

    /**
     * Counts the rows that a scan would find. If the scan's limit is {@link #ALL} it counts them all or fails, and otherwise it
     * counts a page.
     */
    record Count(Scan scan) implements OnTable {
        public static final int ALL = 0;

        @Override
        public String table() {
            return scan.table();
        }

        @Override
        public boolean writes() {
            return false;
        }
    }

    /**
     * Deletes every row whose leading key columns have these values, and returns how many there were.
     *
     * @param startsWith as in a {@link Selection}
     */
    record DeletePrefix(String table, Map<String, Expression> prefix, boolean quiet, Map<String, Expression> startsWith)
            implements OnTable {
        public DeletePrefix(String table, Map<String, Expression> prefix, boolean quiet) {
            this(table, prefix, quiet, Map.of());
        }

        @Override
        public boolean writes() {
            return true;
        }
    }

    /** Locks a whole table until an interactive transaction ends. */
    record LockTable(String table, boolean exclusive) implements OnTable {
        @Override
        public boolean writes() {
            return false;
        }
    }

    record If(Condition condition, List<Step> then, List<Step> otherwise) implements Step {}

    /** Fails the transaction, with a string as the reason. */
    record Abort(Expression reason) implements Step {}

    /** From version 7. Makes an entry of the audit trail part of the commit. Its bytes are in a format that only nodes and their tools know. */
    record Note(Expression entry) implements Step {}

    /**
     * Fails the transaction with a conflict unless the steps since the last check returned what a caller saw earlier. It
     * drops their results, and what follows is like a new program: its steps and arguments are numbered from zero. It
     * cannot be in a branch.
     *
     * @param arguments how many those steps take. The next one is the {@link io.twinlog.protocol.Fingerprint} of their results.
     */
    record Check(int arguments) implements Step {}
}
