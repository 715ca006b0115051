package io.twinlog.client;

import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Sieve;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TopicMatcher;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link Scan}, as a watch can follow them. Only their keys decide, so no change moves a row in or out. The node
 * narrows the stream to what all their keys begin with, and the client does the rest.
 */
final class WatchedRows {
    private record Match(int slot, Condition.Relation relation, Value pattern) {}

    private final List<Value> prefix = new ArrayList<>();
    private final List<Sieve> sieves = new ArrayList<>();
    private final List<Match> matches = new ArrayList<>();
    private final Table table;
    private final boolean hasGivenStart;

    /** False if the node may serve an earlier table of this name, whose keys begin with other columns. */
    private boolean isNarrowed = true;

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
        hasGivenStart = !startsWith.isEmpty();
        if (hasGivenStart) {
            start = nextColumnIn(
                    startsWith.size() == 1 ? startsWith : Map.of(),
                    "startsWith names the column after the prefix, among those");
        }
        addTests(scan.selection().where());
        keyStart = start == null ? Keys.encodePrefix(table, prefix) : Keys.encodeStart(table, leading());
    }

    /** For a watch that resumes. If its table has been dropped since, it follows that one to its end, and the scan names that one's columns. */
    static CompletableFuture<WatchedRows> after(@Nullable Version after, Scan scan, Schema now, Calls calls) {
        Optional<Table> today = now.find(scan.table());
        if (after == null
                || after.epoch() == 0
                || today.filter(table ->
                                now.identities().of(table.id()).nameFreedAt().compareTo(after) <= 0)
                        .isPresent()) {
            return CompletableFuture.completedFuture(new WatchedRows(scan, now.table(scan.table())));
        }
        return new Reads(calls, false)
                .versionAsync()
                // The watch itself refuses a version in the future.
                .thenCompose(
                        latest -> new Tables(calls).asOfAsync(scan.table(), Collections.min(List.of(after, latest))))
                // Nodes that have forgotten a table give its successor.
                .thenApply(then ->
                        then.filter(table -> today.isEmpty() || today.get().id() != table.id()))
                .thenApply(dropped -> TwinlogException.translating(() -> ofDropped(dropped, scan, now)));
    }

    private static WatchedRows ofDropped(Optional<Table> dropped, Scan scan, Schema now) {
        try {
            if (dropped.isPresent()) {
                return new WatchedRows(scan, dropped.get());
            }
        } catch (Failure misfit) {
            // A reader that has only now begun may know no other names than today's.
            if (now.find(scan.table()).isEmpty()) {
                throw misfit;
            }
        }
        WatchedRows rows = new WatchedRows(scan, now.table(scan.table()));
        rows.isNarrowed = false;
        return rows;
    }

    /** The scan of these rows, under the names that their table's columns have in this definition. */
    Scan scanUnder(Table named) {
        IntFunction<String> nameAt = slot -> named.columnAt(slot).name();
        Columns leading = Columns.NONE;
        for (int slot = 0; slot < prefix.size(); slot++) {
            leading = leading.and(nameAt.apply(slot), prefix.get(slot));
        }
        Scan scan = Scan.of(named.name()).prefix(leading);
        if (hasGivenStart) {
            scan = scan.startsWith(Columns.NONE.and(nameAt.apply(prefix.size()), Objects.requireNonNull(start)));
        }
        for (Match match : matches) {
            scan = scan.where(match.relation, Columns.NONE.and(nameAt.apply(match.slot), match.pattern));
        }
        return scan;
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
        matches.add(new Match(slot, relation, pattern));
        if (start == null && slot == prefix.size() && !matcher.commonStart().isEmpty()) {
            start = Value.of(matcher.commonStart());
        }
    }

    private static Failure tooMuch() {
        return ErrorCode.BAD_REQUEST.failure(
                "a watch chooses its rows only by prefix, startsWith, and matchesFilter or matchesTopic on columns of the key");
    }

    /** The prefix, and then the start of the next column if there is one. */
    private List<Value> leading() {
        List<Value> leading = new ArrayList<>(prefix);
        if (start != null) {
            leading.add(start);
        }
        return leading;
    }

    /** Asks a node for a stream that has these rows. */
    Command.Watch command(@Nullable Version after) {
        return isNarrowed
                ? new Command.Watch(table.name(), leading(), after, start != null)
                : new Command.Watch(table.name(), List.of(), after);
    }

    String tableName() {
        return table.name();
    }

    /** Another table of its name may have any key, so its rows cannot be tested. */
    boolean areOfTheTableOf(Row row) {
        return row.table().id() == table.id();
    }

    boolean include(Row row) {
        byte[] key = row.stored().key();
        return Arrays.equals(key, 0, Math.min(key.length, keyStart.length), keyStart, 0, keyStart.length)
                && sieves.stream().allMatch(sieve -> sieve.matches(key));
    }
}
