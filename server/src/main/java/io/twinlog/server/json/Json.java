package io.twinlog.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Strict, bounded parsing, and the writing of whole documents. */
public final class Json {
    /** A level of a program takes two of JSON, and branches, conditions and expressions nest in each other. */
    public static final int DEPTH = 4 * Limits.NESTING;

    /** Bounds the parsed tree, which for a text like {@code [[],[],...]} is many times the size of the text. */
    public static final int TOKENS = 500_000;

    private static final JsonFactory FACTORY = new JsonFactoryBuilder()
            .characterEscapes(new ControlEscapes())
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(DEPTH)
                    .maxTokenCount(TOKENS)
                    .maxNameLength(1024)
                    .build())
            .build();

    private static final JsonFactory UNBUFFERED =
            FACTORY.rebuild().recyclerPool(JsonRecyclerPools.nonRecyclingPool()).build();

    /** Something that can write itself as one JSON value. */
    @FunctionalInterface
    public interface Output {
        void writeTo(JsonGenerator out) throws IOException;
    }

    /** Go and jq write a double's negative zero as {@code -0}, which is also a way to write the integer. */
    private static final class MinusZero extends IntNode {
        private static final long serialVersionUID = 1;

        MinusZero() {
            super(0);
        }

        @Override
        public double doubleValue() {
            return -0.0;
        }
    }

    private Json() {}

    public static Input parse(String text) {
        return parse(text.getBytes(UTF_8));
    }

    /** Throws a {@link Failure} that names the place, unless the bytes are exactly one JSON value. */
    public static Input parse(byte[] utf8) {
        Failure.checkLimit(utf8.length, Limits.REQUEST_BYTES, "bytes of JSON");
        try (JsonParser parser = FACTORY.createParser(utf8)) {
            // Jackson would take overlong forms, and so two spellings of one key.
            requireUtf8(utf8);
            if (parser.nextToken() == null) {
                throw ErrorCode.BAD_REQUEST.failure("expected JSON, found nothing");
            }
            JsonNode root = readTree(parser);
            if (parser.nextToken() != null) {
                throw malformed(parser.currentTokenLocation(), "more follows the end of the value");
            }
            return Input.root(root);
        } catch (StreamConstraintsException e) {
            throw ErrorCode.TOO_LARGE.failure("the JSON is too large: " + plain(e));
        } catch (JsonProcessingException e) {
            throw malformed(e.getLocation(), plain(e));
        } catch (IOException e) {
            throw ErrorCode.BAD_REQUEST.failure("the JSON is not valid UTF-8");
        }
    }

    private static void requireUtf8(byte[] bytes) throws CharacterCodingException {
        int bits = 0;
        for (byte each : bytes) {
            bits |= each;
        }
        if (bits >= 0) {
            return;
        }
        CharsetDecoder decoder = UTF_8.newDecoder();
        ByteBuffer in = ByteBuffer.wrap(bytes);
        CharBuffer scratch = CharBuffer.allocate(Math.min(bytes.length + 2, 4096));
        for (CoderResult step = CoderResult.OVERFLOW; !step.isUnderflow(); ) {
            step = decoder.decode(in, scratch.clear(), true);
            if (step.isError()) {
                step.throwException();
            }
        }
    }

    /** Whether valid JSON is in UTF-8, with no byte order mark. */
    static boolean isPlainUtf8(byte[] json) {
        return json[0] > 0 && json[1] != 0;
    }

    /** Where each string, number and word of a {@link #isPlainUtf8 plain} and valid text starts. */
    static Map<JsonPointer, Integer> scalarStarts(byte[] json) {
        Map<JsonPointer, Integer> starts = new HashMap<>();
        try (JsonParser parser = FACTORY.createParser(json)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token.isScalarValue()) {
                    starts.put(parser.getParsingContext().pathAsPointer(), (int)
                            parser.currentTokenLocation().getByteOffset());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return starts;
    }

    /** An ObjectMapper would do this too, but loading one takes longer than the rest of a short command. */
    private static JsonNode readTree(JsonParser parser) throws IOException {
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                ObjectNode object = nodes.objectNode();
                for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                    // Jackson's own check would keep a second set of each object's names.
                    if (object.has(name)) {
                        throw new JsonParseException(
                                parser, "Duplicate field '" + name + "'", parser.currentTokenLocation());
                    }
                    parser.nextToken();
                    object.set(name, readTree(parser));
                }
                yield object;
            }
            case START_ARRAY -> {
                ArrayNode array = nodes.arrayNode();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    array.add(readTree(parser));
                }
                yield array;
            }
            case VALUE_STRING -> nodes.textNode(parser.getText());
            case VALUE_NUMBER_INT ->
                switch (parser.getNumberType()) {
                    case INT ->
                        parser.getIntValue() == 0 && parser.getText().startsWith("-")
                                ? new MinusZero()
                                : nodes.numberNode(parser.getIntValue());
                    case LONG -> nodes.numberNode(parser.getLongValue());
                    default -> nodes.numberNode(parser.getBigIntegerValue());
                };
            case VALUE_NUMBER_FLOAT -> nodes.numberNode(parser.getDoubleValue());
            case VALUE_TRUE, VALUE_FALSE -> nodes.booleanNode(parser.getBooleanValue());
            default -> nodes.nullNode();
        };
    }

    /** For one of many threads that mostly wait, none of which should keep buffers meanwhile. */
    static JsonGenerator passingGenerator(OutputStream to) throws IOException {
        return UNBUFFERED.createGenerator(to);
    }

    /** Closing it leaves the stream open. */
    public static JsonGenerator generator(OutputStream to) throws IOException {
        return FACTORY.createGenerator(to);
    }

    /** Writes the value and a line end. */
    public static void writeLine(Output value, OutputStream to) {
        try (JsonGenerator out = generator(to)) {
            value.writeTo(out);
            out.writeRaw('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The value on one line, with no line end. */
    public static String text(Output value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        writeLine(value, bytes);
        return bytes.toString(UTF_8).stripTrailing();
    }

    /** An object whose fields the argument writes. */
    public static Output object(Output fields) {
        return out -> {
            out.writeStartObject();
            fields.writeTo(out);
            out.writeEndObject();
        };
    }

    /** How a constant is spelled in JSON. */
    public static String label(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static Failure malformed(JsonLocation at, String why) {
        String line = at.getLineNr() > 1 ? "line " + at.getLineNr() + ", " : "";
        return ErrorCode.BAD_REQUEST.failure("bad JSON at " + line + "column " + at.getColumnNr() + ": " + why);
    }

    /** Jackson's message without its advice to programmers. */
    public static String plain(JsonProcessingException error) {
        return error.getOriginalMessage()
                .replaceAll("(?s), from `[^`]*`|: enable `.*| \\(for [^(]*\\[Source.*| \\(start marker.*", "")
                .replaceAll("\\p{Cntrl}", "?");
    }
}
