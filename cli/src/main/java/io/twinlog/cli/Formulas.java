package io.twinlog.cli;

import java.util.regex.Pattern;

/**
 * Keeps a spreadsheet from running a CSV cell as a formula, by putting an apostrophe before it. Text that already looks
 * like such a cell gets one too, so that taking one off always gives the text back.
 */
final class Formulas {
    /** The last four signs are the full-width forms, which spreadsheets in East Asia take for the others. */
    private static final Pattern START = Pattern.compile("'*+(?:[\\t\\r\\n]|\\s*+[=+\\-@＝＋－＠])");

    private Formulas() {}

    static String escape(String text) {
        return START.matcher(text).lookingAt() ? "'" + text : text;
    }

    static String unescape(String cell) {
        return cell.startsWith("'") && START.matcher(cell).lookingAt() ? cell.substring(1) : cell;
    }
}
