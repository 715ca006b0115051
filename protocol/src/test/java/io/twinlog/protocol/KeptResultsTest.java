package io.twinlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeptResultsTest {
    private static final Table TABLE = new Table(
            Schema.FIRST_TABLE_ID,
            new TableDefinition(
                    "t",
                    Storage.MEMORY,
                    List.of(new Column("k", ColumnType.STRING), new Column("v", ColumnType.BYTES)),
                    List.of("k"),
                    true),
            List.of());
    private static final Table UNINDEXED =
            TableChange.NONE.add("w", ColumnType.STRING).applyTo(TABLE);
    private static final Table INDEXED = UNINDEXED.withIndexes(
            List.of(new Index(20, new IndexDefinition("by_w", List.of("w"), false), Index.State.READY, "")));
    private static final List<Value> ENTRY = List.of(Value.of("secret"), Value.of("key"));

    @Test
    void aCountThatEndedInAnIndexKeepsNoValueOfADroppedColumn() {
        Table now = TableChange.NONE.drop("w").applyTo(UNINDEXED);
        assertThat(endOfKeptCount(List.of(INDEXED), now)).containsExactly(Value.of("key"));
        assertThat(endOfKeptCount(List.of(), now)).containsExactly(Value.of("key"));
    }

    @Test
    void itKeepsItsEndIfAColumnOfNoIndexIsDropped() {
        assertThat(endOfKeptCount(List.of(INDEXED), TableChange.NONE.drop("v").applyTo(INDEXED)))
                .isEqualTo(ENTRY);
    }

    /** @param keptTables none, as in a record of release 0.4 */
    private static List<Value> endOfKeptCount(List<Table> keptTables, Table now) {
        ByteSink results = new ByteSink();
        Results.writeTally(results, 0, TABLE.id(), 1, Keys.encode(ENTRY));
        byte[] kept = new ByteSink()
                .writeRaw(new byte[Version.BYTES])
                .writeRaw(results.toByteArray())
                .toByteArrayWith(tablesAsOfRelease06(results.toByteArray(), keptTables));
        byte[] shown = KeptResults.redact(kept, Schema.ofOnly(List.of(now)), table -> true, parts -> {});
        return Keys.decode(((StepResult.Tally) KeptResults.read(shown).steps().get(0)).last());
    }

    private static byte[] tablesAsOfRelease06(byte[] results, List<Table> tables) {
        List<StepResult> tallies = Results.read(KeptResults.tablesOf(results, Schema.ofOnly(tables), Map.of()));
        ByteSink out = new ByteSink();
        tallies.subList(0, tables.size()).forEach(tally -> Results.write(out, tally));
        return out.toByteArray();
    }

    /** A writer may put anything in its own records. */
    @Test
    void aValueThatClaimsMoreBytesThanItHasIsWithheldBeforeRoomIsMadeForIt() {
        byte[] value = new ByteSink()
                .writeVarLong(0)
                .writeByte(Values.BYTES)
                .writeVarLong(50_000_000)
                .toByteArray();
        assertThatThrownBy(() -> Redaction.withoutDropped(TABLE, value)).isInstanceOf(MalformedException.class);

        ByteSink kept = new ByteSink().writeRaw(new byte[Version.BYTES]);
        Results.beginRow(kept, 0, TABLE.id()).writeBytes(new byte[0]).writeBytes(value);
        Schema schema = new Schema(1, TABLE.id() + 1, List.of(TABLE));
        assertThat(KeptResults.read(KeptResults.redact(kept.toByteArray(), schema, table -> true, parts -> {}))
                        .steps())
                .isNull();
    }
}
