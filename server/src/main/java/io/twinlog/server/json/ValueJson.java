package io.twinlog.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.Columns;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Values and rows. JSON alone cannot tell bytes from a string, so reading a value takes its column's type. */
public final class ValueJson {
    /** JSON has no numbers for these doubles. */
    private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");

    private ValueJson() {}

    /** @param type null where no column says what is wanted: a string is then text, and a whole number an int64 */
    public static Value read(Input input, @Nullable ColumnType type) {
        JsonNode node = input.node();
        if (node.isNull()) {
            return Value.NULL;
        }
        return switch (type == null ? naturalType(input) : type) {
            case STRING -> {
                require(node.isTextual(), input, "a string");
                yield Value.of(input.text());
            }
            case BYTES -> {
                require(node.isTextual(), input, "bytes, as a base64 string");
                try {
                    yield Value.of(Base64.getDecoder().decode(node.textValue()));
                } catch (IllegalArgumentException e) {
                    throw wrongType(input, "bytes, as a base64 string");
                }
            }
            case INT64 -> {
                require(node.isIntegralNumber(), input, "an int64");
                require(node.canConvertToLong(), input, "an int64, from -2^63 to 2^63-1");
                yield Value.of(node.longValue());
            }
            case DOUBLE -> {
                if (node.isTextual() && NOT_FINITE.contains(node.textValue())) {
                    yield Value.of(Double.parseDouble(node.textValue()));
                }
                require(node.isNumber(), input, "a double");
                require(Double.isFinite(node.doubleValue()), input, "a number in the range of a double");
                yield Value.of(node.doubleValue());
            }
            case BOOL -> {
                require(node.isBoolean(), input, "a bool");
                yield Value.of(node.booleanValue());
            }
        };
    }

    /** An object of plain values, by column. */
    public static Map<String, Value> readColumns(Input object, Table table) {
        Map<String, Value> values = new LinkedHashMap<>();
        object.forEachField((column, value) -> values.put(
                column, read(value, table.columnAt(table.slotOf(column)).type())));
        return values;
    }

    /** The values of an object that names the first one or more key columns, or none, in the order of the key. */
    public static List<Value> readKeyPrefix(Input prefix, Table table) {
        List<String> key = table.definition().key();
        int length = Math.min(prefix.node().size(), key.size());
        prefix.forEachField((column, value) -> {
            if (!key.subList(0, length).contains(column)) {
                throw value.fail(
                        ErrorCode.NO_SUCH_COLUMN,
                        "a prefix names leading columns of the key, which is " + String.join(", ", key));
            }
        });
        List<Value> values = new ArrayList<>();
        for (int slot = 0; slot < length; slot++) {
            values.add(read(prefix.field(key.get(slot)), table.columnAt(slot).type()));
        }
        return values;
    }

    public static Columns toColumns(Input object, Table table) {
        Columns columns = Columns.NONE;
        for (Map.Entry<String, Value> column : readColumns(object, table).entrySet()) {
            columns = columns.and(column.getKey(), column.getValue());
        }
        return columns;
    }

    public static void write(Value value, JsonGenerator out) throws IOException {
        switch (value) {
            case Value.Null _ -> out.writeNull();
            case Value.Text text -> out.writeString(text.value());
            case Value.Bytes bytes -> out.writeBinary(bytes.value());
            case Value.Int64 number -> out.writeNumber(number.value());
            case Value.Float64 number -> out.writeNumber(number.value());
            case Value.Bool flag -> out.writeBoolean(flag.value());
        }
    }

    /** Every column, in the order of the definition. The values come by slot. */
    public static void writeRow(Table table, List<Value> values, JsonGenerator out) throws IOException {
        out.writeStartObject();
        writeRowFields(table, values, out);
        out.writeEndObject();
    }

    public static void writeRowFields(Table table, List<Value> values, JsonGenerator out) throws IOException {
        for (Column column : table.definition().columns()) {
            out.writeFieldName(column.name());
            write(table.valueAt(values, table.slotOf(column.name())), out);
        }
    }

    public static void writeColumns(Table table, Iterable<String> columns, List<Value> values, JsonGenerator out)
            throws IOException {
        out.writeStartObject();
        writeFields(table, columns, values, out);
        out.writeEndObject();
    }

    static void writeFields(Table table, Iterable<String> columns, List<Value> values, JsonGenerator out)
            throws IOException {
        for (String column : columns) {
            out.writeFieldName(column);
            write(table.valueAt(values, table.slotOf(column)), out);
        }
    }

    private static ColumnType naturalType(Input input) {
        JsonNode node = input.node();
        return switch (node.getNodeType()) {
            case STRING -> ColumnType.STRING;
            case BOOLEAN -> ColumnType.BOOL;
            case NUMBER -> node.isIntegralNumber() ? ColumnType.INT64 : ColumnType.DOUBLE;
            default -> throw input.expected("a value");
        };
    }

    private static void require(boolean holds, Input input, String wanted) {
        if (!holds) {
            throw wrongType(input, wanted);
        }
    }

    private static Failure wrongType(Input input, String wanted) {
        return input.fail(ErrorCode.WRONG_TYPE, "expected " + wanted + ", found " + input.describe());
    }
}
