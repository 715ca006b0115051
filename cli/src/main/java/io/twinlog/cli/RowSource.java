package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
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

    static BufferedReader bytesAsChars(InputStream in) throws IOException {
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
}
