package io.twinlog.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.cli.users.CsvDelimiter;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Table;
import io.twinlog.server.json.Input;
import java.io.IOException;
import java.io.UncheckedIOException;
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
final class CsvRows implements RowSource {
    private final FileText file;
    private final Table table;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;
    private final boolean startsWithHint;

    /** Null where the header has an empty cell, as spreadsheets leave them. */
    private final List<@Nullable Column> header = new ArrayList<>();

    private long line;

    CsvRows(FileText file, FileFormat format, char usualDelimiter, Table table) throws IOException {
        this.file = file;
        this.table = table;

        CsvDelimiter delimiter = CsvDelimiter.of(file.peekFirstLine(), usualDelimiter);
        startsWithHint = delimiter.isHinted();
        CSVFormat csv = format.csv(delimiter.value());
        // No name starts with a space, so one in the header shows that spaces are layout and no part of the values.
        boolean spaced = file.peekLineAfter(startsWithHint ? 1 : 0).contains(csv.getDelimiterString() + " ");
        parser = csv.builder().setIgnoreSurroundingSpaces(spaced).get().parse(file.reader());
        records = parser.iterator();
    }

    @Override
    public long line() {
        return line;
    }

    @Override
    public @Nullable Input next() {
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
            if (column != null) {
                row.set(column.name(), value(text, column));
            } else if (text != null && !text.isEmpty()) {
                throw ErrorCode.BAD_REQUEST.failure("cell " + (cell + 1) + " has a value, but no name in the header");
            }
        }
        return Input.root(row);
    }

    private void readHeader() {
        if (startsWithHint) {
            nextRecord();
        }
        CSVRecord names = nextRecord();
        if (names == null) {
            throw ErrorCode.BAD_REQUEST.failure("the file is empty; it needs at least a header");
        }
        for (String name : names) {
            Column column = name == null || name.isEmpty() ? null : column(file.checked(name, "the header"));
            if (column != null && header.contains(column)) {
                throw ErrorCode.BAD_REQUEST.failure("the header names " + column.name() + " twice");
            }
            header.add(column);
        }
    }

    private Column column(String name) {
        if (name.stripTrailing().equalsIgnoreCase(TimeLeft.COLUMN.name())) {
            return TimeLeft.COLUMN;
        }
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
                file.rowBegins();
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

    private JsonNode value(@Nullable String cell, Column column) {
        return cell == null
                ? NullNode.instance
                : TextValues.toJson(Formulas.unescape(file.checked(cell, column.name())), column.type());
    }
}
