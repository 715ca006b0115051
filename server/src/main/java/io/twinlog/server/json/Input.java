package io.twinlog.server.json;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A part of a caller's JSON that knows its place in the whole, so that every complaint about it can name that place. */
public final class Input {
    private final JsonNode node;
    private final @Nullable Input parent;
    private final @Nullable String name;
    private final int index;

    private Input(JsonNode node, @Nullable Input parent, @Nullable String name, int index) {
        this.node = node;
        this.parent = parent;
        this.name = name;
        this.index = index;
    }

    public static Input root(JsonNode node) {
        return new Input(node, null, null, 0);
    }

    public JsonNode node() {
        return node;
    }

    /** Insists on an object that has no other fields than these. */
    public Input allowOnly(List<String> names) {
        for (Map.Entry<String, JsonNode> field : object().properties()) {
            if (!names.contains(field.getKey())) {
                throw bad("unknown field " + Failure.quote(field.getKey()) + "; the fields here are "
                        + String.join(", ", names));
            }
        }
        return this;
    }

    public Input field(String fieldName) {
        Input field = optional(fieldName);
        if (field == null) {
            throw bad("the field \"" + fieldName + "\" is missing");
        }
        return field;
    }

    /** Null if the field is absent. A JSON null is not absence: it fails as any other value of the wrong type does. */
    public @Nullable Input optional(String fieldName) {
        JsonNode field = object().get(fieldName);
        return field == null ? null : new Input(field, this, fieldName, 0);
    }

    public <T> T optional(String fieldName, Function<Input, T> read, T otherwise) {
        Input field = optional(fieldName);
        return field == null ? otherwise : read.apply(field);
    }

    /** This object without one of its fields. */
    public Input without(String fieldName) {
        if (!object().has(fieldName)) {
            return this;
        }
        ObjectNode rest = JsonNodeFactory.instance.objectNode().setAll((ObjectNode) node);
        rest.remove(fieldName);
        return new Input(rest, parent, name, index);
    }

    /** This object as if those of these fields that are null had been left out, which is what generated clients mean by it. */
    Input withoutNulls(List<String> fieldNames) {
        Input rest = this;
        for (Map.Entry<String, JsonNode> field : object().properties()) {
            if (field.getValue().isNull() && fieldNames.contains(field.getKey())) {
                rest = rest.without(field.getKey());
            }
        }
        return rest;
    }

    public void forEachField(BiConsumer<String, Input> action) {
        for (Map.Entry<String, JsonNode> field : object().properties()) {
            action.accept(field.getKey(), new Input(field.getValue(), this, field.getKey(), 0));
        }
    }

    /** The name of the one field of an object such as {@code {"sum": ...}}, which must be one of these. */
    String onlyField(List<String> names) {
        if (allowOnly(names).node.size() != 1) {
            throw bad("expected exactly one of the fields " + String.join(", ", names));
        }
        return node.fieldNames().next();
    }

    public <T> List<T> list(Function<Input, T> read) {
        if (!node.isArray()) {
            throw expected("an array");
        }
        List<T> items = new ArrayList<>(node.size());
        for (int i = 0; i < node.size(); i++) {
            items.add(read.apply(new Input(node.get(i), this, null, i)));
        }
        return items;
    }

    public String text() {
        if (!node.isTextual()) {
            throw expected("a string");
        }
        String text = node.textValue();
        for (int at = 0; at < text.length(); at++) {
            // UTF-8 cannot hold half a pair: it would be stored as '?', the same key as a real '?'.
            if (Character.isSurrogate(text.charAt(at)) && Character.isBmpCodePoint(text.codePointAt(at++))) {
                throw bad("the string holds half of a surrogate pair");
            }
        }
        return text;
    }

    public boolean bool() {
        if (!node.isBoolean()) {
            throw expected("true or false");
        }
        return node.booleanValue();
    }

    public long integer(long least, long most) {
        if (!node.isIntegralNumber() || !node.canConvertToLong() || node.asLong() < least || node.asLong() > most) {
            throw expected("an integer from " + least + (most == Long.MAX_VALUE ? " up" : " to " + most));
        }
        return node.longValue();
    }

    /** The constant whose name, in lower case, is this string. */
    public <E extends Enum<E>> E choice(List<E> constants) {
        String text = text();
        for (E constant : constants) {
            if (constant.name().equalsIgnoreCase(text) && Json.label(constant).equals(text)) {
                return constant;
            }
        }
        throw expected("one of "
                + String.join(", ", constants.stream().map(Json::label).toList()));
    }

    /** Runs a check of the store's own, and adds this place to its complaint. */
    public <T> T check(Function<Input, T> check) {
        try {
            return check.apply(this);
        } catch (Failure failure) {
            throw fail(failure.code(), failure.getMessage());
        }
    }

    /** Runs a check on a string. */
    public <T> T checkText(Function<String, T> check) {
        String text = text();
        return check(_ -> check.apply(text));
    }

    public Failure bad(String problem) {
        return fail(ErrorCode.BAD_REQUEST, problem);
    }

    Failure fail(ErrorCode code, String problem) {
        return code.failure(parent == null ? problem : place() + ": " + problem);
    }

    Failure expected(String what) {
        return bad("expected " + what + ", found " + describe());
    }

    String describe() {
        return switch (node.getNodeType()) {
            case OBJECT -> "an object";
            case ARRAY -> "an array";
            case STRING -> "the string " + Failure.quote(node.textValue());
            default -> node.asText();
        };
    }

    private JsonNode object() {
        if (!node.isObject()) {
            throw expected("an object");
        }
        return node;
    }

    JsonPointer pointer() {
        if (parent == null) {
            return JsonPointer.empty();
        }
        return name == null
                ? parent.pointer().appendIndex(index)
                : parent.pointer().appendProperty(name);
    }

    private String place() {
        if (parent == null) {
            return "";
        }
        String above = parent.place();
        if (name == null) {
            return above + "[" + index + "]";
        }
        return above + (above.isEmpty() ? "" : ".") + (name.matches("[\\w-]{1,128}") ? name : Failure.quote(name));
    }
}
