package io.twinlog.cli.users;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import java.io.IOException;
import java.util.Map;
import java.util.function.Function;

/** Reads the arrays of users in a JSON document of any size, one user at a time. */
final class JsonUsers {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private JsonUsers() {}

    /**
     * @param arrays a reader for the elements of each array, by its JSON pointer
     * @param expected what the file should have been, if it has none of them
     */
    static void read(UserFile file, Map<String, Function<Input, ImportedUser>> arrays, String expected)
            throws IOException {
        boolean found = false;
        JsonParser parser = JSON.createParser(file.text());
        try {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                file.skip();
                Function<Input, ImportedUser> reader = token == JsonToken.START_ARRAY
                                && parser.getParsingContext().getNestingDepth() <= 2
                        ? arrays.get(parser.getParsingContext().pathAsPointer().toString())
                        : null;
                if (reader != null) {
                    found = true;
                    readArray(file, parser, reader);
                }
            }
        } catch (JsonProcessingException e) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "bad JSON at line " + parser.currentLocation().getLineNr() + ", column "
                            + parser.currentLocation().getColumnNr() + ": " + Json.plain(e));
        }
        if (!found) {
            throw ErrorCode.BAD_REQUEST.failure("expected " + expected);
        }
    }

    private static void readArray(UserFile file, JsonParser parser, Function<Input, ImportedUser> reader)
            throws IOException {
        for (long number = 1; parser.nextToken() != JsonToken.END_ARRAY; number++) {
            String place = "line " + parser.currentTokenLocation().getLineNr() + ", user " + number;
            JsonNode user = JSON.readTree(parser);
            file.add(place, () -> reader.apply(Input.root(user)));
        }
    }

    /** Empty if the field is absent or null. */
    static String textOrEmpty(Input object, String field) {
        return object.optional(field, value -> value.node().isNull() ? "" : value.text(), "");
    }
}
