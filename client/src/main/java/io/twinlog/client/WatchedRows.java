package io.twinlog.client;

import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Sieve;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TopicMatcher;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link Scan}, as a watch can follow them. Only their keys decide, so no change moves a row in or out. The node
 * narrows the stream to what all their keys begin with, and the client does the rest.
 */
final class WatchedRows {
    private final List<Value> prefix = new ArrayList<>();
    private final List<Sieve> sieves = new ArrayList<>();
    private final Table table;

    /** What the column after the prefix begins with. */
    private @Nullable Value start;

    private final byte[] keyStart;

    /** Throws a {@link Failure} if the scan asks for more than a watch can do. */
    WatchedRows(Scan scan, Table table) {
        this.table = table;
        if (scan.index() != null
                || !scan.from().and(scan.to()).and(scan.after()).values().isEmpty()
                || scan.selection().descending()
                || !scan.selection().columns().isEmpty()) {
            throw tooMuch();
        }
        scan.prefix().values().keySet().forEach(table::slotOf);
        while (prefix.size() < scan.prefix().values().size()) {
            prefix.add(nextColumnIn(scan.prefix().values(), "a prefix names leading columns"));
        }
        Map<String, Expression> startsWith = scan.selection().startsWith();
        if (!startsWith.isEmpty()) {
            start = nextColumnIn(
                    startsWith.size() == 1 ? startsWith : Map.of(),
                    "startsWith names the column after the prefix, among those");
        }
        addTests(scan.selection().where());
        keyStart = start == null ? Keys.encodePrefix(table, prefix) : Keys.encodeStart(table, leading());
    }

    private Value nextColumnIn(Map<String, Expression> given, String rule) {
        List<String> key = table.definition().key();
        Expression value = prefix.size() < key.size() ? given.get(key.get(prefix.size())) : null;
        if (value == null) {
            throw ErrorCode.BAD_REQUEST.failure(rule + " of the key, which is " + String.join(", ", key));
        }
        return valueOf(value);
    }

    static Value valueOf(@Nullable Expression given) {
        if (given instanceof Expression.Literal literal) {
            return literal.value();
        }
        throw ErrorCode.BAD_REQUEST.failure("a watch takes plain values, and no expressions");
    }

    private void addTests(@Nullable Condition test) {
        if (test instanceof Condition.All all) {
            all.conditions().forEach(this::addTests);
        } else if (test instanceof Condition.Compare compare
                && compare.relation().isOnTopics()
                && compare.left() instanceof Expression.RowColumn column
                && table.slotOf(column.column()) < table.keyColumns()) {
            addMatch(table.slotOf(column.column()), compare.relation(), valueOf(compare.right()));
        } else if (test != null) {
            throw tooMuch();
        }
    }

    private void addMatch(int slot, Condition.Relation relation, Value pattern) {
        if (!(pattern instanceof Value.Text text) || table.columnAt(slot).type() != ColumnType.STRING) {
            throw ErrorCode.WRONG_TYPE.failure("topics and topic filters are strings");
        }
        TopicMatcher matcher = TopicMatcher.of(relation == Condition.Relation.MATCHES_FILTER, text.value());
        sieves.add(new Sieve(slot, matcher));
        if (start == null && slot == prefix.size() && !matcher.commonStart().isEmpty()) {
            start = Value.of(matcher.commonStart());
        }
    }

    private static Failure tooMuch() {
        return ErrorCode.BAD_REQUEST.failure(
                "a watch chooses its rows only by prefix, startsWith, and matchesFilter or matchesTopic on columns of the key");
    }

    /** The prefix, and then the start of the next column if there is one. */
    List<Value> leading() {
        List<Value> leading = new ArrayList<>(prefix);
        if (start != null) {
            leading.add(start);
        }
        return leading;
    }

    boolean lastIsStart() {
        return start != null;
    }

    boolean include(Row row) {
        byte[] key = row.stored().key();
        return Arrays.equals(key, 0, Math.min(key.length, keyStart.length), keyStart, 0, keyStart.length)
                && sieves.stream().allMatch(sieve -> sieve.matches(key));
    }
}
