package io.twinlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
