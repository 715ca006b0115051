package io.twinlog.launcher.command;

import io.twinlog.protocol.Failure;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One {@code NAME = VALUE} of a settings file. A value that could be meant in two ways is refused, because a node that
 * is given a wrong folder takes it for an empty disk.
 *
 * @param written all that follows the equals sign, with any quotes and comment
 */
record SettingLine(String name, String value, String written) {
    /** Web pages and editors add no-break spaces, byte order marks and other characters that cannot be seen. */
    private static final String BLANK = "[\\s\\p{Z}\\p{Cf}\\x1A]";

    private static final Pattern EDGES = Pattern.compile("^" + BLANK + "+|" + BLANK + "+$");
    private static final Pattern COMMENT = Pattern.compile("(^|" + BLANK + ")[#;].*", Pattern.DOTALL);
    private static final Pattern QUOTED = Pattern.compile("([\"'])(.*?)\\1" + BLANK + "*([#;].*)?", Pattern.DOTALL);
    private static final Pattern UNREADABLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\uFFFD]");
    /** What a shell or another kind of file would read as a quote, a variable, a comment or a separator. */
    private static final Pattern AMBIGUOUS =
            Pattern.compile("[#;$`\\\\\"'\\p{Pi}\\p{Pf}\\p{Z}&&[^ ]]|^[~=]|,$| //| /\\*| --| =|  ");

    /** Empty for a blank line or a comment. Throws {@link IllegalArgumentException} with what is wrong. */
    static Optional<SettingLine> parse(String line) {
        if (line.indexOf('\0') >= 0) {
            throw new IllegalArgumentException("this is not UTF-8 text; save the file as UTF-8");
        }
        if (trim(COMMENT.matcher(line).replaceFirst("")).isEmpty()) {
            return Optional.empty();
        }
        String[] parts = line.split("=", 2);
        if (parts.length < 2) {
            throw new IllegalArgumentException("a setting is written NAME = VALUE");
        }
        String name = trim(parts[0]);
        String written = trim(parts[1]);
        String value = valueOf(written);
        if (value.isBlank()) {
            throw new IllegalArgumentException(Failure.quote(name) + " has no value; give one, or remove the line");
        }
        if (UNREADABLE.matcher(value).find()) {
            throw new IllegalArgumentException("the value " + Failure.quote(value)
                    + " holds a hidden character, or the file is not saved as UTF-8");
        }
        return Optional.of(new SettingLine(name, value, written));
    }

    private static String valueOf(String written) {
        Matcher quoted = QUOTED.matcher(written);
        if (quoted.matches()
                && !quoted.group(2).startsWith("~")
                && !quoted.group(2).startsWith("$")) {
            return quoted.group(2);
        }
        String value = trim(COMMENT.matcher(written).replaceFirst(""));
        Matcher ambiguous = AMBIGUOUS.matcher(value);
        if (ambiguous.find()) {
            throw new IllegalArgumentException("the " + Failure.quote(ambiguous.group()) + " in " + Failure.quote(value)
                    + " is unclear. Nothing is expanded, and a comment begins with a space and #."
                    + " Write the value in full, between straight quotes if it holds such characters");
        }
        return value;
    }

    private static String trim(String text) {
        return EDGES.matcher(text).replaceAll("");
    }
}
