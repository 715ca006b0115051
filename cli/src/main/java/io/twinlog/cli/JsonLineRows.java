package io.twinlog.cli;

import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The rows of a file with one JSON object a line. */
final class JsonLineRows implements RowSource {
    private final FileText file;
    private long line;

    JsonLineRows(FileText file) {
        this.file = file;
    }

    @Override
    public @Nullable Input next() throws IOException {
        String text;
        do {
            line++;
            file.rowBegins();
            text = file.reader().readLine();
        } while (text != null && text.isBlank());
        return text == null ? null : Json.parse(file.checked(text, "the row"));
    }

    @Override
    public long line() {
        return line;
    }
}
