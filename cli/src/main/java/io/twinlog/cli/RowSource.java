package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Table;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a UTF-8 file, as JSON objects. Lines and cells are split as bytes and decoded afterwards, because a
 * decoder that reads ahead could not say on which line the bad bytes are.
 */
abstract class RowSource {
    long line;

    /** The line on which the latest row, or the latest error, begins. */
    long line() {
        return line;
    }

    /** Null at the end. Empty lines are passed over. */
    abstract @Nullable Input next() throws IOException;

    private static BufferedReader bytesAsChars(InputStream in) throws IOException {
        return new BufferedReader(new InputStreamReader(
                BOMInputStream.builder().setInputStream(in).get(), ISO_8859_1));
    }

    static final class JsonLines extends RowSource {
        private final BufferedReader lines;

        JsonLines(InputStream in) throws IOException {
            lines = bytesAsChars(in);
        }

        @Override
        @Nullable
        Input next() throws IOException {
            String text;
            do {
                line++;
                text = lines.readLine();
            } while (text != null && text.isBlank());
            return text == null ? null : Json.parse(text.getBytes(ISO_8859_1));
        }
    }

    static final class Csv extends RowSource {
        private final Table table;
        private final CSVParser parser;
        private final Iterator<CSVRecord> records;
        private final List<Column> header = new ArrayList<>();

        Csv(InputStream in, CSVFormat format, Table table) throws IOException {
            this.table = table;
            parser = format.parse(bytesAsChars(in));
            records = parser.iterator();
        }

        @Override
        @Nullable
        Input next() {
            CSVRecord record = nextRecord();
            if (record != null && header.isEmpty()) {
                record.forEach(name -> header.add(
                        column(name == null ? "" : decode(name, "the header").strip())));
                record = nextRecord();
            }
            if (record == null) {
                return null;
            }
            if (record.size() != header.size()) {
                throw ErrorCode.BAD_REQUEST.failure(
                        "the row has " + record.size() + " cells and the header has " + header.size());
            }
            ObjectNode row = JsonNodeFactory.instance.objectNode();
            for (int cell = 0; cell < header.size(); cell++) {
                Column column = header.get(cell);
                String text = record.get(cell);
                row.set(
                        column.name(),
                        text == null ? null : TextValues.toJson(decode(text, column.name()), column.type()));
            }
            return Input.root(row);
        }

        private Column column(String name) {
            if (!TextValues.columnNames(table).contains(name)) {
                throw ErrorCode.NO_SUCH_COLUMN.failure(
                        "the header names " + Failure.quote(name) + ", but the columns of "
                                + table.name() + " are " + String.join(", ", TextValues.columnNames(table))
                                + ". The header must come first, in UTF-8; --delimiter says what parts its cells");
            }
            Column column = table.definition().column(name);
            if (header.contains(column)) {
                throw ErrorCode.BAD_REQUEST.failure("the header names " + name + " twice");
            }
            return column;
        }

        private @Nullable CSVRecord nextRecord() {
            try {
                for (line = parser.getCurrentLineNumber() + 1;
                        records.hasNext();
                        line = parser.getCurrentLineNumber() + 1) {
                    CSVRecord record = records.next();
                    if (record.stream().anyMatch(cell -> cell != null)) {
                        return record;
                    }
                }
                return null;
            } catch (UncheckedIOException e) {
                if (e.getCause() instanceof CSVException malformed) {
                    throw ErrorCode.BAD_REQUEST.failure("bad quoting: " + malformed.getMessage());
                }
                throw e;
            }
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
}
