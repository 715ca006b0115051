package io.twinlog.bench.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Turns numbers into keys and filler that look random, and keys back into numbers, so that a checker can keep a number
 * where the store keeps a row.
 */
public final class Names {
    public static final int CONNECTION_ID_BYTES = 16;
    public static final int USER_NAME_BYTES = 16;

    /** Enough letters, at six bits each, for a long. */
    private static final int NUMBER_LETTERS = 11;

    public static final int SHORTEST_CLIENT_ID = 12;

    private static final String LETTERS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    private static final byte[] LETTER_BYTES = LETTERS.getBytes(ISO_8859_1);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final long ODD = 0x9E3779B97F4A7C15L;
    private static final long ODD_INVERSE = 0xF1DE83E19937733DL;

    private final long salt;
    private final int shortestClientId;
    private final int clientIdLengths;

    public Names(long seed, int shortestClientId, int longestClientId) {
        salt = mix(seed);
        this.shortestClientId = shortestClientId;
        clientIdLengths = longestClientId - shortestClientId + 1;
    }

    /** A one-to-one scramble, undone by {@link #unmix}. */
    public static long mix(long number) {
        return fold(fold(fold(number) * ODD) * ODD);
    }

    static long unmix(long mixed) {
        return fold(fold(fold(mixed) * ODD_INVERSE) * ODD_INVERSE);
    }

    private static long fold(long bits) {
        return bits ^ (bits >>> 32);
    }

    /** A device takes a new generation to come back under an ID that was never used. */
    public String clientId(int device, int generation) {
        long mixed = mix(((long) generation << 32 | device) ^ salt);
        return spell(mixed, shortestClientId + Math.floorMod(mixed >> 8, clientIdLengths));
    }

    /** Any number at all, if the text is not a client ID. */
    public int deviceOf(String clientId) {
        return (int) (numberIn(clientId) ^ salt);
    }

    /** The name of a user or a queue. It is the same in every run. */
    public static String name(int number) {
        return spell(mix(number + 1L), USER_NAME_BYTES);
    }

    public static long numberOf(String name) {
        return numberIn(name) - 1;
    }

    private static String spell(long mixed, int length) {
        byte[] letters = new byte[length];
        for (int from = 0, to = NUMBER_LETTERS; from < length; from = to, to += NUMBER_LETTERS - 1) {
            long bits = from == 0 ? mixed : mix(mixed + from);
            for (int i = from; i < Math.min(to, length); i++, bits >>>= 6) {
                letters[i] = LETTER_BYTES[(int) bits & 63];
            }
        }
        return new String(letters, ISO_8859_1);
    }

    private static long numberIn(String text) {
        long mixed = 0;
        for (int i = Math.min(NUMBER_LETTERS, text.length()) - 1; i >= 0; i--) {
            mixed = mixed << 6 | (LETTERS.indexOf(text.charAt(i)) & 63);
        }
        return unmix(mixed);
    }

    public byte[] connectionId(int device, long connection) {
        return record(device, connection, CONNECTION_ID_BYTES);
    }

    /** A connection's ID, followed by filler up to this length. */
    public byte[] record(int device, long connection, int length) {
        byte[] bytes = filler(connection, length);
        long first = mix(connection ^ salt);
        LONGS.set(bytes, 0, first);
        LONGS.set(bytes, Long.BYTES, mix(first) ^ device);
        return bytes;
    }

    /** The connection that these bytes start with, or -1 if that is not the ID of one of this device's. */
    public long connectionIn(byte[] bytes, int device) {
        return deviceIn(bytes) == device ? unmix((long) LONGS.get(bytes, 0)) ^ salt : -1;
    }

    /** Any number at all, if the bytes do not start with a connection ID. */
    public long deviceIn(byte[] bytes) {
        return bytes.length < CONNECTION_ID_BYTES
                ? -1
                : mix((long) LONGS.get(bytes, 0)) ^ (long) LONGS.get(bytes, Long.BYTES);
    }

    /** Bytes that do not compress, and are the same whenever the number is. */
    public byte[] filler(long number, int length) {
        byte[] bytes = new byte[length];
        long start = mix(number + salt);
        int at = 0;
        for (; at <= length - Long.BYTES; at += Long.BYTES) {
            LONGS.set(bytes, at, mix(start + at));
        }
        for (long last = mix(start + at); at < length; at++, last >>>= Byte.SIZE) {
            bytes[at] = (byte) last;
        }
        return bytes;
    }
}
