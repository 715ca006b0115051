package io.twinlog.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Aligned columns for a terminal. */
final class TextTable {
    private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Cf}]");

    /** One long value should not push every other row apart. */
    private static final int WIDEST = 60;

    private final List<List<String>> lines = new ArrayList<>();
    private final int[] widths;

    TextTable(List<String> header) {
        widths = new int[header.size()];
        add(header);
    }

    TextTable(String... header) {
        this(List.of(header));
    }

    /** Stored text must not move the cursor or start a line of its own. */
    static String printable(String text) {
        if (text.chars().allMatch(letter -> letter >= ' ' && letter <= '~')) {
            return text;
        }
        return CONTROL.matcher(text)
                .replaceAll(control -> Matcher.quoteReplacement(
                        "\\u%04x".formatted(control.group().codePointAt(0))));
    }

    /** A last line for a list that was cut short. */
    static String leftOut(long count) {
        return count > 0 ? "\nand " + count + " more" : "";
    }

    void add(String... cells) {
        add(List.of(cells));
    }

    void add(List<String> cells) {
        List<String> line = cells.stream().map(TextTable::printable).toList();
        for (int column = 0; column < widths.length; column++) {
            widths[column] = Math.max(widths[column], Math.min(line.get(column).length(), WIDEST));
        }
        lines.add(line);
    }

    /** The lines added since the last call. Columns keep their widths for those that follow. */
    String take() {
        StringJoiner text = new StringJoiner("\n");
        for (List<String> line : lines) {
            StringBuilder padded = new StringBuilder();
            for (int column = 0; column < widths.length - 1; column++) {
                String cell = line.get(column);
                padded.append(cell).repeat(' ', Math.max(0, widths[column] - cell.length()) + 2);
            }
            text.add(padded.append(line.getLast()));
        }
        lines.clear();
        return text.toString();
    }
}
