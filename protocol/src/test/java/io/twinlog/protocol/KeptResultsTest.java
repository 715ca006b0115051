package io.twinlog.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.bugs.KnownBug;
import java.util.List;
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

    @Test
    @KnownBug(journal = "x1-a-kept-count-shows-a-dropped-value", failsWith = "the kept count")
    void aCountThatEndedInAnIndexKeepsNoValueOfADroppedColumn() {
        byte[] indexEntry = {'s', 'e', 'c', 'r', 'e', 't'};
        ByteSink kept = new ByteSink().writeRaw(new byte[Version.BYTES]);
        Results.writeTally(kept, 0, TABLE.id(), 1, indexEntry);
        Schema schema =
                new Schema(2, TABLE.id() + 1, List.of(TableChange.NONE.drop("v").applyTo(TABLE)));
        assertThat(new String(KeptResults.redact(kept.toByteArray(), schema, table -> true), ISO_8859_1))
                .as("the kept count")
                .doesNotContain("secret");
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
        assertThat(KeptResults.read(KeptResults.redact(kept.toByteArray(), schema, table -> true))
                        .steps())
                .isNull();
    }
}
