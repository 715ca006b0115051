package io.twinlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The short ways of writing arguments and reading columns agree with the general ones. */
class EncodingTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "dev-1", "nul\0del\177", "café", "Ā", "emoji 😀"})
    void argumentsAreEncodedAsTheirValuesAre(String text) {
        byte[] bytes = {0, -1};
        Arguments arguments =
                new Arguments().add(text).add(-7L).add(text.repeat(100)).add(bytes);
        assertThat(arguments.encode())
                .isEqualTo(Values.encode(
                        List.of(Value.of(text), Value.of(-7L), Value.of(text.repeat(100)), Value.of(bytes))));
    }

    @Test
    void aColumnReadAloneIsThatOfTheWholeRow() {
        List<Value> key = List.of(Value.of("a\0b"), Value.of(-3L), Value.of(new byte[] {0, 1}));
        List<Value> rest = List.of(Value.NULL, Value.of("x".repeat(300)), Value.of(true), Value.of(0.5));
        byte[] value = new ByteSink()
                .writeVarLong(70_000)
                .writeRaw(Values.encode(rest))
                .toByteArray();
        StoredRow row = new StoredRow(Keys.encode(key), value);
        assertThat(IntStream.range(0, 7).mapToObj(slot -> row.column(slot, key.size())))
                .containsExactlyElementsOf(row.columns());
        assertThat(row.column(7, key.size()))
                .as("a column that was added since")
                .isNull();
    }
}
