package io.twinlog.cli;

import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that shows what callers do. */
abstract class ActivityCommand extends ClientCommand {
    @Option(
            names = "--credential",
            paramLabel = "NAME",
            description = "Only this one's. Without admin:*, you see only your own.")
    String credential = "";

    static String orDash(@Nullable String text) {
        return text == null || text.isEmpty() ? "-" : text;
    }

    /** Last lines, for the nodes that did not answer. */
    static String leftOut(Map<String, String> missing) {
        return missing.entrySet().stream()
                .map(node -> "\n" + TextTable.printable("Without " + node.getKey() + ": " + node.getValue()))
                .collect(Collectors.joining());
    }
}
