package io.twinlog.node.activity;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names one connection of one node, as in {@code n1.mxq3k9a2}. */
public record ClientId(String node, long connection) {
    private static final int RADIX = 36;
    private static final Pattern TEXT = Pattern.compile("(.+)\\.([0-9a-z]{1,12})");

    /** Empty for the store's own work. */
    public static String format(String node, long connection) {
        return connection == 0 ? "" : node + "." + Long.toString(connection, RADIX);
    }

    public static ClientId parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw ErrorCode.BAD_REQUEST.failure(
                    Failure.quote(text) + " is not a client as the list of clients names it, such as n1.mxq3k9a2");
        }
        return new ClientId(parts.group(1), Long.parseLong(parts.group(2), RADIX));
    }
}
