package io.twinlog.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.twinlog.client.Columns;
import io.twinlog.client.Row;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.ValueJson;
import java.math.BigInteger;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Values as they are typed in arguments and CSV cells. They are turned into JSON, whose reader does the checking. */
final class TextValues {
    /** Data frames write 7 as 7.0. Three zeros are refused, since 7.000 is seven thousand in many countries. */
    private static final Pattern INTEGER = Pattern.compile("([+-]?[0-9]{1,30})(?:\\.00?)?");

    private static final Pattern DECIMAL = Pattern.compile("[+-]?([0-9]++\\.?[0-9]*+|\\.[0-9]++)([eE][+-]?[0-9]++)?");

    private TextValues() {}

    /** Text that does not spell a value of the type stays a string, for the reader to complain of. */
    static JsonNode toJson(String text, ColumnType type) {
        if (type == ColumnType.STRING) {
            return TextNode.valueOf(text);
        }
        String word = text.strip();
        Matcher integer = INTEGER.matcher(word);
        if (type == ColumnType.INT64 && integer.matches()) {
            return JsonNodeFactory.instance.numberNode(new BigInteger(integer.group(1)));
        } else if (type == ColumnType.DOUBLE && DECIMAL.matcher(word).matches()) {
            return JsonNodeFactory.instance.numberNode(Double.parseDouble(word));
        } else if (type == ColumnType.BOOL && (word.equalsIgnoreCase("true") || word.equalsIgnoreCase("false"))) {
            return BooleanNode.valueOf(Boolean.parseBoolean(word));
        }
        return TextNode.valueOf(word);
    }

    /** Arguments of the form {@code COLUMN=VALUE}, or a single JSON object. */
    static Input toObject(List<String> arguments, Table table) {
        if (arguments.size() == 1 && arguments.getFirst().startsWith("{")) {
            return Json.parse(arguments.getFirst());
        }
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        for (String argument : arguments) {
            String[] parts = argument.split("=", 2);
            if (parts.length < 2) {
                throw ErrorCode.BAD_REQUEST.failure("expected COLUMN=VALUE, found " + Failure.quote(argument));
            }
            ColumnType type = table.definition().column(parts[0]).type();
            if (object.replace(parts[0], toJson(parts[1], type)) != null) {
                throw ErrorCode.BAD_REQUEST.failure("the column " + parts[0] + " is given twice");
            }
        }
        return Input.root(object);
    }

    static Columns toColumns(List<String> arguments, Table table) {
        return ValueJson.toColumns(toObject(arguments, table), table);
    }

    static @Nullable String toText(Value value) {
        return switch (value) {
            case Value.Null _ -> null;
            case Value.Text text -> text.value();
            case Value.Bytes bytes -> Base64.getEncoder().encodeToString(bytes.value());
            case Value.Int64 number -> Long.toString(number.value());
            case Value.Float64 number -> Double.toString(number.value());
            case Value.Bool flag -> Boolean.toString(flag.value());
        };
    }

    static List<String> columnNames(Table table) {
        return table.definition().columns().stream().map(Column::name).toList();
    }

    /** For a terminal. */
    static List<String> cells(Row row) {
        return cells(row.table(), row.stored().columns());
    }

    static List<String> cells(Table table, List<Value> bySlot) {
        return columnNames(table).stream()
                .map(column -> cell(table.valueAt(bySlot, table.slotOf(column))))
                .toList();
    }

    static String cell(Value value) {
        return Objects.requireNonNullElse(toText(value), "(null)");
    }
}
