package io.twinlog.server.json;

import io.twinlog.client.Scan;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The field of a scan's {@code next} that ties the following page to the same table and, in memory, the same epoch. */
final class PageMark {
    /** No column can have this name. */
    static final String FIELD = "$of";

    private static final Pattern FORM = Pattern.compile("([0-9]{1,9})@([0-9]{1,18})");

    private PageMark() {}

    static String write(Scan.Origin origin) {
        return origin.tableId() + "@" + origin.epoch();
    }

    static Scan.Origin read(Input mark) {
        Matcher parts = FORM.matcher(mark.text());
        if (!parts.matches()) {
            throw mark.expected("the value from the page before");
        }
        return new Scan.Origin(Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2)));
    }
}
