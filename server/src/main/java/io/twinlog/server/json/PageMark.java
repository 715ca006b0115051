package io.twinlog.server.json;

import io.twinlog.client.Scan;
import io.twinlog.protocol.wire.Wire;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The field of a scan's {@code next} that ties the following page to the same table, the same order and, in memory, the same epoch. */
final class PageMark {
    /** No column can have this name. */
    static final String FIELD = "$of";

    /** A node of 0.4.0 leaves the order out, and refuses a mark that has it. */
    private static final Pattern FORM = Pattern.compile("([0-9]{1,9})@([0-9]{1,18})(?:/([0-9]{1,10}))?");

    private PageMark() {}

    /** @param protocolVersion the cluster's, which says whether the next page may go to a node of 0.4.0 */
    static String write(Scan.Origin origin, int protocolVersion) {
        return origin.tableId() + "@" + origin.epoch()
                + (protocolVersion > Wire.CHECKS_VERSION ? "/" + origin.order() : "");
    }

    static Scan.Origin read(Input mark, String table, @Nullable String index) {
        Matcher parts = FORM.matcher(mark.text());
        if (!parts.matches()) {
            throw mark.expected("the value from the page before");
        }
        long order = parts.group(3) == null ? Scan.Origin.ANY_ORDER : Long.parseLong(parts.group(3));
        return new Scan.Origin(table, index, Integer.parseInt(parts.group(1)), order, Long.parseLong(parts.group(2)));
    }
}
