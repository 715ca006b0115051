package io.twinlog.agent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fields of a query or a posted form. Each character stands for one byte, since a password need not be text. */
record Form(Map<String, List<String>> fields) {
    static Form parse(String query) {
        try {
            return new Form(QueryStringDecoder.builder()
                    .charset(ISO_8859_1)
                    .hasPath(false)
                    .semicolonIsNormalChar(true)
                    .build(query)
                    .parameters());
        } catch (IllegalArgumentException quotesThePassword) {
            throw new IllegalArgumentException("the form has a malformed escape");
        }
    }

    boolean has(String name) {
        return fields.containsKey(name);
    }

    byte[] bytes(String name) {
        List<String> values = fields.get(name);
        if (values == null) {
            throw new IllegalArgumentException("the field " + name + " is missing");
        }
        return values.getFirst().getBytes(ISO_8859_1);
    }

    String text(String name) {
        return new String(bytes(name), UTF_8);
    }

    /** False if it is there but is not UTF-8, so that other bytes give the same text. */
    boolean isText(String name) {
        return !has(name) || Arrays.equals(bytes(name), text(name).getBytes(UTF_8));
    }

    @Nullable
    String optional(String name) {
        return has(name) ? text(name) : null;
    }
}
