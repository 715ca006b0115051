package io.twinlog.registry;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One broker's connections, and their IDs. An ID ends with the connection's place in an array, so no map is needed: with a
 * million connections a map's cache misses and garbage were much of the registry's cost. Safe on any thread.
 */
final class Connections {
    private static final String DIGITS = "0123456789abcdefghijklmnopqrstuv";
    private static final int DIGIT_BITS = 5;
    private static final int RADIX = 1 << DIGIT_BITS;
    private static final int MOST_DIGITS = Long.SIZE / DIGIT_BITS;
    private static final long NO_NUMBER = -1;

    /** Those that an earlier registry has given their IDs. */
    private final Map<String, Registration> resumed = new HashMap<>();

    private @Nullable Registration[] byPlace = new Registration[64];
    private int[] freePlaces = new int[64];
    private int free;
    private int used;
    private long lastNumber;
    private volatile String prefix = "";
    private volatile String markedPrefix = Programs.MARK;

    /** @param unique an ASCII text that the cluster gives to nobody else */
    void beginIdsWith(String unique) {
        prefix = unique + ":";
        markedPrefix = Programs.MARK + prefix;
    }

    /** Gives the connection its number and its place. */
    synchronized void add(Registration registration) {
        if (free == 0 && used == byPlace.length) {
            byPlace = Arrays.copyOf(byPlace, 2 * used);
            freePlaces = new int[2 * used];
        }
        registration.number = ++lastNumber;
        registration.place = free > 0 ? freePlaces[--free] : used++;
        byPlace[registration.place] = registration;
        if (registration.resumedId != null) {
            resumed.put(registration.resumedId, registration);
        }
    }

    synchronized void remove(Registration registration) {
        if (registration.equals(byPlace[registration.place])) {
            byPlace[registration.place] = null;
            freePlaces[free++] = registration.place;
            if (registration.resumedId != null) {
                resumed.remove(registration.resumedId);
            }
        }
    }

    String idOf(Registration registration) {
        if (registration.resumedId != null) {
            return registration.resumedId;
        }
        byte[] start = (registration.isMarked ? markedPrefix : prefix).getBytes(ISO_8859_1);
        int numberEnd = start.length + digitsOf(registration.number);
        byte[] id = Arrays.copyOf(start, numberEnd + 1 + digitsOf(registration.place));
        writeDigits(registration.number, id, numberEnd);
        id[numberEnd] = ':';
        writeDigits(registration.place, id, id.length);
        return new String(id, ISO_8859_1);
    }

    private static int digitsOf(long number) {
        return (Long.SIZE - Long.numberOfLeadingZeros(number | 1) + DIGIT_BITS - 1) / DIGIT_BITS;
    }

    private static void writeDigits(long number, byte[] id, int end) {
        for (int at = end, left = digitsOf(number); left > 0; left--, number >>>= DIGIT_BITS) {
            id[--at] = (byte) DIGITS.charAt((int) number & (RADIX - 1));
        }
    }

    /** Null if the connection is gone, or belonged to an earlier broker of the same name. */
    @Nullable
    Registration find(String id) {
        boolean isMarked = id.startsWith(Programs.MARK);
        String start = isMarked ? markedPrefix : prefix;
        int colon = id.startsWith(start) ? id.indexOf(':', start.length()) : -1;
        long number = colon < 0 ? NO_NUMBER : readDigits(id, start.length(), colon);
        long place = colon < 0 ? NO_NUMBER : readDigits(id, colon + 1, id.length());
        synchronized (this) {
            Registration found = place >= 0 && place < used ? byPlace[(int) place] : null;
            return found != null && found.number == number && found.isMarked == isMarked && found.resumedId == null
                    ? found
                    : resumed.get(id);
        }
    }

    /** Takes only what {@link #writeDigits} writes. */
    private static long readDigits(String id, int from, int to) {
        long number = 0;
        for (int at = from; at < to; at++) {
            char digit = id.charAt(at);
            boolean isLetter = digit >= 'a' && digit <= 'v';
            if (!isLetter && (digit < '0' || digit > '9')) {
                return NO_NUMBER;
            }
            number = (number << DIGIT_BITS) | (isLetter ? digit - 'a' + 10 : digit - '0');
        }
        return digitsOf(number) == to - from && to - from <= MOST_DIGITS ? number : NO_NUMBER;
    }

    List<Registration> all() {
        return between(0, Integer.MAX_VALUE);
    }

    synchronized int places() {
        return used;
    }

    synchronized List<Registration> between(int fromPlace, int toPlace) {
        return Arrays.stream(byPlace, fromPlace, Math.min(toPlace, used))
                .filter(Objects::nonNull)
                .toList();
    }
}
