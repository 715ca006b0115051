package io.twinlog.cli;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import java.io.IOException;
import java.io.StringWriter;
import org.jspecify.annotations.Nullable;

/** The rows of a JSON array, or objects that each span several lines, as jq prints them. It holds one row at a time. */
final class JsonDocumentRows implements RowSource {
    private static final JsonFactory FACTORY = new JsonFactory();

    private final FileText file;
    private final JsonParser parser;
    private long line = 1;

    JsonDocumentRows(FileText file) throws IOException {
        this.file = file;
        parser = FACTORY.createParser(file.reader());
    }

    @Override
    public @Nullable Input next() throws IOException {
        file.rowBegins();
        try {
            JsonToken token = parser.nextToken();
            while (token == JsonToken.END_ARRAY || (token == JsonToken.START_ARRAY && depth() == 1)) {
                token = parser.nextToken();
            }
            line = parser.currentTokenLocation().getLineNr();
            return token == null ? null : Json.parse(file.checked(copyValue(), "the row"));
        } catch (JsonProcessingException e) {
            line = parser.currentLocation().getLineNr();
            throw ErrorCode.BAD_REQUEST.failure(
                    "bad JSON at column " + parser.currentLocation().getColumnNr() + ": " + Json.plain(e));
        }
    }

    /** As text, so that a row meets the same checks and limits as any other JSON. */
    private String copyValue() throws IOException {
        int outside = parser.currentToken().isStructStart() ? depth() - 1 : depth();
        StringWriter text = new StringWriter();
        try (JsonGenerator copy = FACTORY.createGenerator(text)) {
            while (true) {
                if (parser.currentToken().isNumeric()) {
                    copy.writeNumber(parser.getText());
                } else {
                    copy.copyCurrentEvent(parser);
                }
                if (depth() == outside) {
                    break;
                }
                parser.nextToken();
            }
        }
        return text.toString();
    }

    private int depth() {
        return parser.getParsingContext().getNestingDepth();
    }

    @Override
    public long line() {
        return line;
    }
}
