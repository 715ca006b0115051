package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Table;
import io.twinlog.server.json.Input;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV file whose header names the columns. */
final class CsvRows extends RowSource {
    private final Table table;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;

    /** Null where the header has an empty cell, as spreadsheets leave them. */
    private final List<@Nullable Column> header = new ArrayList<>();

    CsvRows(InputStream in, CSVFormat format, Table table) throws IOException {
        this.table = table;
        parser = format.parse(bytesAsChars(in));
        records = parser.iterator();
    }

    @Override
    @Nullable
    Input next() {
        if (header.isEmpty()) {
            readHeader();
        }
        CSVRecord record = nextRecord();
        if (record == null) {
            return null;
        }
        if (record.size() != header.size()) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "the row has " + Words.count(record.size(), "cell") + " and the header has " + header.size());
        }
        ObjectNode row = JsonNodeFactory.instance.objectNode();
        for (int cell = 0; cell < header.size(); cell++) {
            Column column = header.get(cell);
            String text = record.get(cell);
            if (text != null && column != null) {
                row.set(column.name(), TextValues.toJson(decode(text, column.name()), column.type()));
            } else if (text != null && !text.isEmpty()) {
                throw ErrorCode.BAD_REQUEST.failure("cell " + (cell + 1) + " has a value, but no name in the header");
            }
        }
        return Input.root(row);
    }

    private void readHeader() {
        CSVRecord names = nextRecord();
        if (names == null) {
            throw ErrorCode.BAD_REQUEST.failure("the file is empty; it needs at least a header");
        }
        for (String name : names) {
            Column column = name == null || name.isEmpty() ? null : column(decode(name, "the header"));
            if (column != null && header.contains(column)) {
                throw ErrorCode.BAD_REQUEST.failure("the header names " + column.name() + " twice");
            }
            header.add(column);
        }
    }

    /** A space before a name is refused: the cells below probably have one too, and in a string it would be kept. */
    private Column column(String name) {
        List<String> columns = TextValues.columnNames(table);
        List<String> alike = columns.contains(name)
                ? List.of(name)
                : columns.stream()
                        .filter(name.stripTrailing()::equalsIgnoreCase)
                        .toList();
        if (alike.size() != 1) {
            throw ErrorCode.NO_SUCH_COLUMN.failure("the header names " + Failure.quote(name) + ", but the columns of "
                    + table.name() + " are " + String.join(", ", columns)
                    + ". The header comes first, with only the --delimiter between its names");
        }
        return table.definition().column(alike.getFirst());
    }

    private @Nullable CSVRecord nextRecord() {
        try {
            while (true) {
                line = parser.getCurrentLineNumber() + 1;
                CSVRecord record = records.hasNext() ? records.next() : null;
                if (record == null || !isBlank(record)) {
                    return record;
                }
            }
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof CSVException malformed) {
                throw ErrorCode.BAD_REQUEST.failure("bad quoting: " + malformed.getMessage());
            }
            throw e;
        }
    }

    /** Under a header of one name, a line of spaces is a row. */
    private boolean isBlank(CSVRecord record) {
        return record.stream().allMatch(Objects::isNull)
                || (record.size() == 1 && header.size() != 1 && record.get(0).isBlank());
    }

    private static String decode(String bytes, String place) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes.getBytes(ISO_8859_1)))
                    .toString();
        } catch (CharacterCodingException e) {
            throw ErrorCode.BAD_REQUEST.failure(place + ": the text is not UTF-8");
        }
    }
}
