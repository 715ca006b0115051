package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.KeptResults;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Redaction;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import io.twinlog.storage.memory.KeyedHash;
import io.twinlog.transactions.state.AddedColumns;
import io.twinlog.transactions.state.IndexedColumns;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns a program's names into tables and slots, and reports all that is wrong with it whatever its arguments. */
final class Compiler {
    private static final CompiledKey NO_COLUMNS = new CompiledKey(new ColumnValue[0], null, false, CallFrame.NO_MEMO);

    // What a plan takes of the heap for an index of one of its tables, or for a hint. Neither shows in the program.
    private static final int INDEX_BYTES = 192;
    private static final int HINT_BYTES = 128;

    /** A plan weighs at least this part of what its compilation allocated, most of which is garbage. */
    private static final int PARTS_OF_ALLOCATED = 16;

    private final Workspace workspace;
    private final MemoryState state;
    private final Schema schema;
    private final KeyedHash memoryHasher;
    private final KeyedHash diskHasher;
    /** The table of each step so far, by the step's number. It is null unless that is a row step. */
    private final List<@Nullable Table> rowTables = new ArrayList<>();

    /** By the number of a row step. */
    private final Map<Integer, RowAction.ValueUse> valueUses = new HashMap<>();

    private final List<KeyHints.Hint> hints = new ArrayList<>();
    private final List<CompiledKey> memoized = new ArrayList<>();
    private final Map<Integer, IndexMaintainer> indexes = new HashMap<>();

    /** Steps from this number on cannot be referred to by what is being compiled. */
    private int visibleSteps;

    /** The steps that find a number of rows. */
    private final BitSet counting = new BitSet();

    private final Map<Integer, Long> indexedByStep = new HashMap<>();

    /** Null unless a filter of its rows is being compiled. */
    private @Nullable Table filtered;

    private final ByteSink filterLiterals = new ByteSink(0);
    private final List<CompiledCondition.Match> fixedMatches = new ArrayList<>();
    private int rowColumns;
    private int terms;
    private int mostSteps;
    private long schemaBytes;

    // After a check, steps and arguments are numbered from zero again.
    private int checks;
    private int firstArgument;
    private int highestArgument = -1;
    private int firstMemo;

    private Compiler(Workspace workspace) {
        this.workspace = workspace;
        this.state = workspace.state;
        this.schema = state.schema();
        this.memoryHasher = state.tables().store().hasher();
        this.diskHasher = workspace.diskRows.hasher();
    }

    static Plan compile(Program program, Workspace workspace) {
        if (!program.steps().isEmpty()) {
            SchemaChanges.checkNotWithheld(workspace);
        }
        KeyedRequests.checkPlaceOfRecord(program, workspace.schema());
        Compiler compiler = new Compiler(workspace);
        long allocatedBefore = workspace.heap.read();
        Action[] actions = program.steps().stream()
                .map(step -> step instanceof Step.Check check ? compiler.checkAction(check) : compiler.action(step))
                .toArray(Action[]::new);
        int record = KeyedRequests.firstStepOfRecord(program);
        if (record >= 0) {
            actions[record] = new Action.BeginningRecord(actions[record]);
        }
        int earlyKeys = 0;
        for (CompiledKey key : compiler.memoized) {
            earlyKeys |= key.isKnownEarly() ? 1 << key.memo() : 0;
        }
        long counted = ProgramWeight.ofSteps(program.steps()) + compiler.schemaBytes;
        return new Plan(
                compiler.schema,
                actions,
                compiler.mostSteps,
                earlyKeys,
                KeyHints.of(compiler.hints),
                Math.max(counted, (workspace.heap.read() - allocatedBefore) / PARTS_OF_ALLOCATED));
    }

    private Action[] actions(List<Step> steps) {
        return steps.stream().map(this::action).toArray(Action[]::new);
    }

    private Action checkAction(Step.Check check) {
        Failure.checkLimit((long) firstArgument + check.arguments(), Limits.ARGUMENTS, "arguments");
        if (highestArgument >= check.arguments()) {
            throw bad(
                    rowTables.size(),
                    "the steps before it use argument " + highestArgument + ", which they were not given");
        }
        Action action = new CheckAction(firstArgument + check.arguments());
        rowTables.clear();
        counting.clear();
        checks++;
        firstArgument += check.arguments() + 1;
        highestArgument = -1;
        firstMemo = memoized.size();
        return action;
    }

    private Action action(Step step) {
        workspace.checkHeap();
        int number = rowTables.size();
        rowTables.add(null);
        visibleSteps = number;
        mostSteps = Math.max(mostSteps, rowTables.size());
        return switch (step) {
            case Step.Row row -> row(number, row);
            case Step.Scan scan when scan.limit() < 1 -> throw bad(number, "the limit of a scan must be at least 1");
            case Step.Scan scan -> scan(number, scan);
            case Step.Count(Step.Scan scan) ->
                new CountAction(scan(number, scan), Math.min(scan.limit(), Limits.COUNT_ROWS));
            case Step.DeletePrefix delete -> deletePrefix(number, delete);
            case Step.LockTable lock -> {
                TableRef table = TableRef.of(schema.table(lock.table()));
                yield (_, workspace, _) -> workspace.lockTable(table, lock.exclusive());
            }
            case Step.If branch ->
                new Action.Branch(check(branch.condition()), actions(branch.then()), actions(branch.otherwise()));
            case Step.Check _ -> throw bad(number, "a check cannot be in a branch");
            case Step.Note note -> new NoteAction(operand(note.entry()));
            case Step.Abort abort -> {
                Operand reason = operand(abort.reason());
                yield (frame, _, _) -> {
                    Value value = frame.decode(reason.evaluate(frame));
                    String text = value instanceof Value.Text given ? given.value() : ValueText.of(value);
                    Failure.checkLimit(text.length(), Limits.REASON_LENGTH, "characters in the reason for an abort");
                    throw ErrorCode.ABORTED.failure(text);
                };
            }
        };
    }

    private Action row(int number, Step.Row step) {
        Table table = schema.table(step.table());
        TableRef rows = TableRef.of(table);
        rowTables.set(number, table);
        if (step.values().containsKey(Table.TTL)) {
            checkMayExpire(number, step, table);
        }
        step.values().keySet().forEach(table::slotOf);
        ColumnValue[] keyColumns = new ColumnValue[table.keyColumns()];
        Arrays.setAll(keyColumns, slot -> required(table, table.columnAt(slot).name(), step.values(), "the key"));
        CompiledKey key = key(table, keyColumns);
        RowAction.ValueUse use = new RowAction.ValueUse();
        valueUses.put(number, use);
        hint(number, rows, key, takesHints() && dropsEntries(table, step), step.writes() ? null : use);
        Step.RowOperation operation = step.operation();
        boolean setsColumns = step.writes() && operation != Step.RowOperation.DELETE;
        if (step.lease() != null && (!setsColumns || rows.onDisk())) {
            throw bad(number, "only a write of a row to a memory table can name a lease");
        }
        Operand lease = step.lease() == null ? null : operand(step.lease());
        ColumnValue[] expect = step.expect() == null ? null : columnValues(table, step.expect());
        visibleSteps += operation == Step.RowOperation.UPDATE || operation == Step.RowOperation.UPSERT ? 1 : 0;
        @Nullable ColumnValue[] columns = new ColumnValue[table.slotCount() - key.length()];
        step.values().forEach((name, expression) -> {
            int slot = table.slotOf(name);
            if (slot >= key.length() && !setsColumns) {
                throw bad(number, "column " + name + " is not part of the key of table " + table.name());
            } else if (slot >= key.length()) {
                Operand value = KeyedRequests.isTable(table.name())
                        ? Operand.RecordColumn.bounded(name, operand(expression))
                        : operand(expression);
                columns[slot - key.length()] =
                        new ColumnValue(table, slot, name.equals(Table.TTL) ? new Operand.Expiry(value) : value);
            }
        });
        ColumnValue[] given = Arrays.stream(columns).filter(Objects::nonNull).toArray(ColumnValue[]::new);
        NewRow newRow = setsColumns ? new NewRow(number, table, given, given.length == columns.length, lease) : null;
        if (setsColumns && !rows.onDisk() && takesHints()) {
            hintNewEntries(table, keyColumns, columns);
        }
        AddedColumns added = AddedColumns.of(table);
        use.isRead |= !step.quiet()
                || added != null
                || expect != null
                || Redaction.isNeededFor(table)
                || (step.writes()
                        && !(RowAction.replaces(operation) && indexesOf(table).isEmpty()));
        boolean isPlain = added == null
                && expect == null
                && !Redaction.isNeededFor(table)
                && (!step.writes()
                        || ((operation == Step.RowOperation.PUT || operation == Step.RowOperation.DELETE)
                                && indexesOf(table).isEmpty()));
        return new RowAction(
                number,
                operation,
                table,
                rows,
                indexesOf(table),
                added,
                Redaction.isNeededFor(table),
                key,
                newRow,
                expect,
                step.quiet(),
                isPlain,
                use);
    }

    /** The refusal is one that clients retry by themselves, and the table is ready a disk commit later. */
    private void checkMayExpire(int number, Step.Row step, Table table) {
        if (!step.writes() || step.operation() == Step.RowOperation.DELETE) {
            throw bad(number, "only a write of a row can give it a time to live");
        } else if (!table.expires()) {
            int growth = table.withExpiry(schema.nextId()).encodedBytes() - table.encodedBytes();
            Failure.checkLimit(
                    schema.definitionBytes() + growth,
                    Limits.SCHEMA_BYTES,
                    "bytes in all table definitions together, with the hidden column for a time to live");
            state.awaitingExpiry().add(table.id());
            throw ErrorCode.UNAVAILABLE.failure("table " + table.name() + " is being made ready for rows that expire");
        }
    }

    private static boolean dropsEntries(Table table, Step.Row step) {
        return step.writes()
                && table.indexes().stream()
                        .flatMap(index -> index.definition().columns().stream())
                        .anyMatch(name -> RowAction.replaces(step.operation())
                                || (step.values().containsKey(name) && table.slotOf(name) >= table.keyColumns()));
    }

    private IndexMaintainer indexesOf(Table table) {
        return indexes.computeIfAbsent(table.id(), _ -> {
            schemaBytes += (long) INDEX_BYTES * table.indexes().size();
            return new IndexMaintainer(table);
        });
    }

    private boolean takesHints() {
        return hints.size() < KeyHints.MOST;
    }

    private void hint(
            int step, TableRef table, CompiledKey key, boolean dropsEntries, RowAction.@Nullable ValueUse use) {
        if (takesHints()) {
            hints.add(new KeyHints.Hint(checks, step, table, key, dropsEntries, use));
            schemaBytes += step == KeyHints.NO_STEP ? HINT_BYTES : 0;
        }
    }

    /** An entry can be foreseen if the step gives all of its columns. */
    private void hintNewEntries(Table table, ColumnValue[] keyColumns, @Nullable ColumnValue[] others) {
        for (Index index : table.indexes()) {
            List<String> names = index.definition().columns();
            List<ColumnValue> entry = new ArrayList<>();
            for (String name : names) {
                int slot = table.slotOf(name);
                ColumnValue given = slot < keyColumns.length ? keyColumns[slot] : others[slot - keyColumns.length];
                if (given != null) {
                    entry.add(given);
                }
            }
            if (entry.size() == names.size() && index.state() != Index.State.FAILED && !index.isForExpiry()) {
                entry.addAll(List.of(keyColumns));
                hint(
                        KeyHints.NO_STEP,
                        TableRef.of(table, index),
                        key(entry.toArray(ColumnValue[]::new), null, false),
                        false,
                        null);
            }
        }
    }

    private ScanAction scan(int number, Step.Scan step) {
        counting.set(number);
        Table table = schema.table(step.table());
        Index index = step.index() == null ? null : SchemaChanges.index(table, step.index());
        List<String> order = table.orderOf(step.index());
        if (index != null) {
            checkReady(table, index);
            indexedByStep.put(number, KeptResults.slotsOf(table, index));
        }
        CompiledKey after = leading(table, order, step.after(), Map.of());
        if (after.length() > 0 && after.length() < order.size()) {
            throw bad(number, "to continue a scan, give all of the columns " + String.join(", ", order));
        }
        Bounds bounds = new Bounds(
                table,
                index != null || table.definition().ordered(),
                leading(table, order, step.prefix(), Map.of()),
                leading(table, order, step.from(), step.prefix()),
                leading(table, order, step.to(), step.prefix()),
                after,
                startsWith(number, step.selection().startsWith(), step.prefix(), table, order),
                step.selection().descending());
        CompiledKey start =
                bounds.after().length() > 0 ? after : bounds.from().length() > 0 ? bounds.from() : bounds.prefix();
        TableRef scanned = index == null ? TableRef.of(table) : TableRef.of(table, index);
        if (start.length() > 0 && !scanned.onDisk()) {
            hint(number, scanned, start, false, null);
        }
        schemaBytes += index == null ? 0 : INDEX_BYTES;
        IndexedColumns indexed = index == null ? null : new IndexedColumns(table, index);
        return new ScanAction(
                number,
                TableRef.of(table),
                Redaction.isNeededFor(table) ? table : null,
                scanned,
                indexed,
                bounds,
                filter(
                        number,
                        step.selection().where(),
                        table,
                        order,
                        bounds.prefix().length()),
                ChosenColumns.of(table, step.selection().columns()),
                Math.min(step.limit(), Limits.SCAN_ROWS),
                step.quiet());
    }

    private @Nullable ColumnValue startsWith(
            int number,
            Map<String, Expression> given,
            Map<String, Expression> prefix,
            Table table,
            List<String> order) {
        if (given.isEmpty()) {
            return null;
        }
        String next = order.stream().dropWhile(prefix::containsKey).findFirst().orElse("");
        if (given.size() > 1 || !given.containsKey(next)) {
            throw bad(
                    number,
                    "startsWith takes the first of " + String.join(", ", order)
                            + " that is not in the prefix. A filter can test any other column");
        }
        ColumnType type = table.columnAt(table.slotOf(next)).type();
        if (type != ColumnType.STRING && type != ColumnType.BYTES) {
            throw ErrorCode.WRONG_TYPE.failure(
                    "startsWith takes strings or bytes, which column " + next + " does not hold");
        }
        return required(table, next, given, "a bound");
    }

    private @Nullable RowFilter filter(
            int number, @Nullable Condition where, Table table, List<String> order, int firstFree) {
        if (where == null) {
            return null;
        }
        filtered = table;
        terms = 0;
        filterLiterals.truncate(0);
        fixedMatches.clear();
        CompiledCondition check = check(where);
        filtered = null;
        return new RowFilter(
                number,
                check,
                terms,
                filterLiterals.toByteArray(),
                TopicTerms.of(check, List.copyOf(fixedMatches), number, table, order, firstFree),
                AddedColumns.of(table),
                KeyedRequests.isTable(table.name()) ? table : null);
    }

    private static void checkReady(Table table, Index index) {
        String name = "index " + index.definition().name() + " of table " + table.name();
        if (index.state() == Index.State.BUILDING) {
            throw ErrorCode.INDEX_NOT_READY.failure(name + " is still being built");
        } else if (index.state() == Index.State.FAILED) {
            throw ErrorCode.NO_SUCH_INDEX.failure(name + " could not be built: " + index.problem());
        }
    }

    private Action deletePrefix(int number, Step.DeletePrefix step) {
        Table table = schema.table(step.table());
        CompiledKey prefix = leading(table, table.definition().key(), step.prefix(), Map.of());
        if (prefix.length() > 0) {
            hint(number, TableRef.of(table), prefix, false, null);
        }
        ColumnValue start = startsWith(
                number,
                step.startsWith(),
                step.prefix(),
                table,
                table.definition().key());
        Bounds bounds = new Bounds(
                table, table.definition().ordered(), prefix, NO_COLUMNS, NO_COLUMNS, NO_COLUMNS, start, false);
        counting.set(number);
        return new DeletePrefixAction(number, TableRef.of(table), indexesOf(table), bounds, step.quiet());
    }

    /** The given columns, which with those of the prefix must be the first of this order. */
    private CompiledKey leading(
            Table table, List<String> order, Map<String, Expression> given, Map<String, Expression> prefix) {
        if (given.isEmpty()) {
            return NO_COLUMNS;
        }
        Map<String, Expression> all = new HashMap<>(prefix);
        all.putAll(given);
        List<String> used = order.stream().takeWhile(all::containsKey).toList();
        for (String name : given.keySet()) {
            table.slotOf(name);
            if (!used.contains(name)) {
                throw ErrorCode.BAD_REQUEST.failure("column " + name + " of table " + table.name()
                        + " cannot bound this scan: give leading columns of " + String.join(", ", order)
                        + ", with none left out");
            }
        }
        return key(
                table,
                used.stream().map(name -> required(table, name, all, "a bound")).toArray(ColumnValue[]::new));
    }

    /** No step runs twice, so a key that is made from an earlier step's row stays the same for the rest of the run too. */
    private CompiledKey key(Table table, ColumnValue[] columns) {
        boolean onDisk = TableRef.of(table).onDisk();
        KeyedHash hasher = onDisk ? diskHasher : table.definition().ordered() ? null : memoryHasher;
        return key(columns, hasher, onDisk);
    }

    private CompiledKey key(ColumnValue[] columns, @Nullable KeyedHash hasher, boolean onDisk) {
        boolean memoize = memoized.size() < CallFrame.MEMOS;
        CompiledKey key = new CompiledKey(columns, hasher, onDisk, memoize ? memoized.size() : CallFrame.NO_MEMO);
        for (CompiledKey earlier : memoized) {
            if (earlier.isSameAs(key) && (earlier.memo() >= firstMemo || key.isKnownEarly())) {
                return new CompiledKey(columns, hasher, onDisk, earlier.memo());
            }
        }
        if (memoize) {
            memoized.add(key);
        }
        return key;
    }

    private ColumnValue required(Table table, String name, Map<String, Expression> values, String what) {
        Expression expression = values.get(name);
        if (expression == null) {
            throw ErrorCode.BAD_REQUEST.failure(what + " of table " + table.name() + " needs column " + name);
        }
        return new ColumnValue(table, table.slotOf(name), operand(expression));
    }

    private ColumnValue[] columnValues(Table table, Map<String, Expression> values) {
        return values.entrySet().stream()
                .map(value -> new ColumnValue(table, table.slotOf(value.getKey()), operand(value.getValue())))
                .toArray(ColumnValue[]::new);
    }

    private Operand operand(Expression expression) {
        terms++;
        return switch (expression) {
            case Expression.Literal literal
            when filtered != null -> {
                int offset = filterLiterals.size();
                filterLiterals.writeRaw(Values.encode(List.of(literal.value())));
                yield new Operand.FilterLiteral(offset);
            }
            case Expression.Literal literal -> new Operand.Literal(Values.encode(List.of(literal.value())));
            case Expression.Argument(int index)
            when index >= 0 -> {
                highestArgument = Math.max(highestArgument, index);
                yield new Operand.Argument((int) Math.min((long) firstArgument + index, Integer.MAX_VALUE));
            }
            case Expression.Argument _ -> throw ErrorCode.BAD_REQUEST.failure("an argument's number is negative");
            case Expression.ColumnOf column -> {
                Table table = rowTables.get(earlier(column.step()));
                if (table == null) {
                    throw bad(column.step(), "it returns no single row, so its columns cannot be used");
                }
                Objects.requireNonNull(valueUses.get(column.step())).isRead = true;
                int slot = table.slotOf(column.column());
                Operand.ColumnOf found =
                        new Operand.ColumnOf(column.step(), slot, table.keyColumns(), table.isAdded(slot));
                boolean ofOwnRow = column.step() == rowTables.size() - 1;
                yield ofOwnRow && found.added() ? new Operand.OwnColumn(found, table.encodedDefaultAt(slot)) : found;
            }
            case Expression.RowColumn(String name) -> {
                if (filtered == null) {
                    throw bad(
                            rowTables.size() - 1,
                            "only a filter has a row of its own; name the step that found " + name);
                }
                rowColumns++;
                yield new Operand.ColumnOf(rowTables.size() - 1, filtered.slotOf(name), filtered.keyColumns(), false);
            }
            case Expression.CountOf(Condition.Found rows) -> {
                if (!counting.get(earlier(rows.step()))) {
                    throw bad(rows.step(), "it is no count, scan or delete by prefix, so it has no count");
                }
                yield new Operand.CountOf(rows.step());
            }
            case Expression.Context context -> {
                Table written = rowTables.getLast();
                yield new Operand.Context(
                        context, written != null && KeyedRequests.isTable(written.name()), indexedByStep);
            }
            case Expression.Sum sum -> new Operand.Sum(operand(sum.left()), operand(sum.right()));
            case Expression.Concat concat -> new Operand.Concat(operand(concat.left()), operand(concat.right()));
        };
    }

    private CompiledCondition check(Condition condition) {
        terms++;
        return switch (condition) {
            case Condition.Found found -> new CompiledCondition.Found(earlier(found.step()));
            case Condition.Compare compare when compare.relation().isOnTopics() -> match(compare);
            case Condition.Compare compare -> {
                yield new CompiledCondition.Compare(
                        operand(compare.left()), compare.relation(), operand(compare.right()));
            }
            case Condition.Not not -> new CompiledCondition.Not(check(not.condition()));
            case Condition.All all -> new CompiledCondition.ShortCircuit(checks(all.conditions()), false);
            case Condition.Any any -> new CompiledCondition.ShortCircuit(checks(any.conditions()), true);
        };
    }

    private CompiledCondition match(Condition.Compare compare) {
        Operand text = operand(compare.left());
        int before = rowColumns;
        Operand pattern = operand(compare.right());
        CompiledCondition.Match match = new CompiledCondition.Match(
                text,
                pattern,
                compare.relation() == Condition.Relation.MATCHES_FILTER,
                filtered != null && rowColumns == before);
        if (match.isFixed()) {
            fixedMatches.add(match);
        }
        return match;
    }

    private CompiledCondition[] checks(List<Condition> conditions) {
        return conditions.stream().map(this::check).toArray(CompiledCondition[]::new);
    }

    private int earlier(int step) {
        if (step < 0 || step >= visibleSteps) {
            throw bad(step, "its result is used before it has run");
        }
        return step;
    }

    private static Failure bad(int step, String problem) {
        return ErrorCode.BAD_REQUEST.failure("step " + step + ": " + problem);
    }
}
