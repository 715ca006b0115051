package io.twinlog.broker;

import java.util.List;

/**
 * A set of client IDs, written as text in which a star stands for any characters or none.
 *
 * @param parts the texts around the stars
 */
public record ClientIdPattern(List<String> parts) {
    public static ClientIdPattern parse(String text) {
        return new ClientIdPattern(List.of(text.split("\\*", -1)));
    }

    /** It never goes back, as a regular expression would, since a client chooses the ID. */
    public boolean matches(String clientId) {
        String first = parts.get(0);
        if (parts.size() == 1 || !clientId.startsWith(first)) {
            return clientId.equals(first);
        }
        int matched = first.length();
        for (String part : parts.subList(1, parts.size() - 1)) {
            int at = clientId.indexOf(part, matched);
            if (at < 0) {
                return false;
            }
            matched = at + part.length();
        }
        String last = parts.get(parts.size() - 1);
        return clientId.length() - last.length() >= matched && clientId.endsWith(last);
    }
}
