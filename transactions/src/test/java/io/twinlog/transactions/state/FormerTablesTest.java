package io.twinlog.transactions.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Version;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One table, whose one column changes its name. The state is loaded from the store before each look. */
class FormerTablesTest {
    private static final int ID = Schema.FIRST_TABLE_ID;

    private final NavigableMap<byte[], byte[]> store = new TreeMap<>(Arrays::compareUnsigned);
    private final DiskState state = new DiskState();
    private long index;

    @BeforeEach
    void register() {
        state.load(List.of());
        reset(1);
        apply(new DiskCommand.Register(1));
    }

    @Test
    void eachVersionHasTheNamesOfItsTime() {
        apply(new DiskCommand.KeepFormerTables(1, false));
        commit("a");
        commit("b");
        commit("c");
        settle(10L, 20L, 30L);
        assertThat(nameAt(19)).contains("a");
        assertThat(nameAt(20)).contains("b");
        assertThat(nameAt(31)).as("a later change may be on its way").isEmpty();

        reset(2);
        assertThat(nameAt(29)).contains("b");
        assertThat(nameAt(31)).contains("c");
    }

    @Test
    void nothingIsSaidOfTheTimeBeforeTheyWereKept() {
        commit("a");
        commit("b");
        settle(10L, 20L);
        assertThat(store.keySet()).noneMatch(key -> key[1] == DiskKeys.FORMER);
        apply(new DiskCommand.KeepFormerTables(1, false));
        commit(null);
        settle(30L);
        reset(2);

        assertThat(nameAt(15)).isEmpty();
        assertThat(nameAt(30)).contains("b");
    }

    @Test
    void aChangeThatAResetMovedMayHaveComeBeforeAnyPositionThatWasNotSettled() {
        apply(new DiskCommand.KeepFormerTables(1, false));
        commit("a");
        commit(null);
        settle(10L, 20L);
        long before = commit(null);
        commit("b");
        long after = commit(null);
        reset(2);

        assertThat(nameAt(20)).contains("a");
        assertThat(nameAt(21)).isEmpty();
        assertThat(nameAt(Version.END_OF_EPOCH + before)).contains("a");
        assertThat(nameAt(Version.END_OF_EPOCH + after)).contains("b");
    }

    @Test
    void aDefinitionGoesWithTheLastOutcomeBeforeItsChange() {
        apply(new DiskCommand.KeepFormerTables(1, false));
        List<CallId> calls = Stream.of("a", "b", "c")
                .map(name -> new CallId(1, commit(name) - 1))
                .toList();
        settle(10L, 20L, 30L);

        apply(new DiskCommand.Settle(1, List.of(), List.of(calls.get(0), calls.get(2)), List.of()));
        assertThat(nameAt(10)).isEmpty();
        assertThat(nameAt(20)).contains("b");

        apply(new DiskCommand.Settle(1, List.of(), List.of(), List.of(calls.get(1))));
        assertThat(nameAt(20)).isEmpty();
        assertThat(store.keySet()).filteredOn(key -> key[1] == DiskKeys.FORMER).hasSize(1);
    }

    @Test
    void theOldestAreForgotten() {
        apply(new DiskCommand.KeepFormerTables(1, false));
        for (long position = 1; position <= 3000; position++) {
            commit("c" + position);
            settle(position);
        }
        assertThat(nameAt(1)).isEmpty();
        assertThat(nameAt(2000)).contains("c2000");
        assertThat(store.keySet()).filteredOn(key -> key[1] == DiskKeys.FORMER).hasSizeLessThan(2700);
    }

    @Test
    void anEraKnowsNothingOfVersionsThatAnotherHistoryMayHaveGivenOut() {
        apply(new DiskCommand.KeepFormerTables(1, false));
        commit("a");
        commit("b");
        settle(10L, 20L);
        write(effects -> state.beginEra(++index, 1000, effects));
        reset(1000);

        assertThat(nameAt(25)).isEmpty();
    }

    @Test
    void fromLevel6ItStillKnowsThoseOfItsOwnOutcomes() {
        apply(new DiskCommand.KeepFormerTables(1, false));
        commit("a");
        commit("b");
        settle(10L, 20L);
        apply(new DiskCommand.KeepFormerTables(1, true));
        reset(1000);
        write(effects -> loaded().beginEra(++index, 1000, effects));

        assertThat(nameAt(15)).isEmpty();
        assertThat(nameAt(25)).isEmpty();
        assertThat(loaded().tableOfCommit(new Version(1, 25), ID)).isNull();
        assertThat(loaded().tablesOfOutcome(new Version(1, 10), List.of(ID)).map(FormerTablesTest::nameIn))
                .contains("a");
    }

    private Optional<String> nameAt(long position) {
        return loaded().tablesAt(new Version(1, position), List.of(ID)).map(FormerTablesTest::nameIn);
    }

    private static String nameIn(List<Table> tables) {
        return tables.getFirst().columnAt(0).name();
    }

    private DiskState loaded() {
        DiskState loaded = new DiskState();
        loaded.load(store.entrySet().stream()
                .map(row -> new StoredRow(row.getKey(), row.getValue()))
                .toList());
        return loaded;
    }

    /** @param name null to leave the schema alone */
    private long commit(@Nullable String name) {
        SchemaChange change = name == null ? null : withColumn(name);
        apply(new DiskCommand.Commit(1, new CallId(1, index), new byte[0], change, new byte[0]));
        return index;
    }

    private SchemaChange withColumn(String name) {
        List<Column> columns = List.of(new Column(name, ColumnType.STRING));
        Table table = new Table(ID, new TableDefinition("t", Storage.DISK, columns, List.of(name), true), List.of());
        return new SchemaChange.Whole(new Schema(index, ID + 1, List.of(table)), "");
    }

    private void settle(Long... positions) {
        apply(new DiskCommand.Settle(1, List.of(positions), List.of(), List.of()));
    }

    private void apply(DiskCommand command) {
        write(effects -> state.apply(++index, command.encode(), effects));
    }

    private void reset(long epoch) {
        write(effects -> state.reset(++index, epoch, effects));
    }

    private void write(Consumer<WriteBatch> step) {
        WriteBatch effects = new WriteBatch();
        step.accept(effects);
        for (WriteBatch.Change change : effects.changes()) {
            switch (change) {
                case WriteBatch.Put put -> store.put(put.key(), put.value());
                case WriteBatch.Delete delete -> store.remove(delete.key());
                case WriteBatch.DeleteRange range ->
                    store.subMap(range.from(), range.to()).clear();
            }
        }
    }
}
