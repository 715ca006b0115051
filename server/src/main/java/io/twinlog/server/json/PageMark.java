package io.twinlog.server.json;

import io.twinlog.client.Scan;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The field of a scan's {@code next} that ties the following page to the same table, the same order and, in memory, the same epoch. */
final class PageMark {
    /** No column can have this name. */
    static final String FIELD = "$of";

    /** The last part is left out while the history that made the table is not known. */
    private static final Pattern FORM =
            Pattern.compile("([0-9]{1,9})@([0-9]{1,18})/([0-9]{1,10})(?:/([0-9a-f]{1,16}))?");

    private PageMark() {}

    static String write(Scan.Origin origin) {
        return origin.tableId() + "@" + origin.epoch() + "/" + origin.order()
                + (origin.madeIn() == 0 ? "" : "/" + Long.toHexString(origin.madeIn()));
    }

    static Scan.Origin read(Input mark, String table, @Nullable String index) {
        Matcher parts = FORM.matcher(mark.text());
        if (!parts.matches()) {
            throw mark.expected("the value from the page before");
        }
        long madeIn = parts.group(4) == null ? 0 : Long.parseUnsignedLong(parts.group(4), 16);
        return new Scan.Origin(
                table,
                index,
                Integer.parseInt(parts.group(1)),
                madeIn,
                Long.parseLong(parts.group(3)),
                Long.parseLong(parts.group(2)));
    }
}
