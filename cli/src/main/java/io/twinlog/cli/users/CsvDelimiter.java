package io.twinlog.cli.users;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What parts the cells of a CSV file, as its first line shows.
 *
 * @param isHinted whether that line only names the delimiter, as in a file that is meant for Excel
 */
public record CsvDelimiter(char value, boolean isHinted) {
    private static final Pattern HINT = Pattern.compile("sep=(.)");

    /** No column's name can hold one of these, so the first in the header is the delimiter. */
    private static final Pattern USUAL = Pattern.compile("([,;\\t|])");

    public static CsvDelimiter of(String firstLine, char otherwise) {
        boolean isHinted = HINT.matcher(firstLine).matches();
        Matcher found = (isHinted ? HINT : USUAL).matcher(firstLine);
        return new CsvDelimiter(found.find() ? found.group(1).charAt(0) : otherwise, isHinted);
    }
}
