package io.twinlog.measure.features;

import java.util.function.Consumer;

/** Prints a Markdown table, a row at a time. */
record Sheet(Consumer<String> out) {
    /** For a feature that one of the ways does not have. */
    static final String NONE = "";

    void begin(String subject) {
        out.accept("");
        row(subject + ", median ms", "Java", "HTTP", "Command");
        row("---", "---", "---", "---");
    }

    void row(String feature, String java, String http, String command) {
        out.accept("| " + String.join(" | ", feature, java, http, command) + " |");
    }
}
