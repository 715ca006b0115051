package io.twinlog.storage.memory;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Families of keys that stress different paths. Each maps a number to a key laid out for {@link CheckedTable#GROUP}. */
enum KeyShape {
    SINGLE_ROW_GROUPS,
    SMALL_GROUPS,
    MEDIUM_GROUPS,
    ONE_GROUP,
    /** Short keys of extreme bytes, many of them prefixes of others. */
    NESTED,
    /** Keys whose entries are nearly as high as those that a node has not used. */
    HIGH_BYTES,
    /** Keys that agree for far longer than an entry is. */
    LONG_PREFIX,
    /** Some keys are near the limit. */
    HUGE,
    /** Keys of one text or bytes column, whose frame is not stored, and keys that only nearly look so. */
    FRAMED;

    byte[] key(int number) {
        return switch (this) {
            case SINGLE_ROW_GROUPS -> join(text("device-" + (10_000_000 + number)), new byte[0]);
            case SMALL_GROUPS -> join(noise(number / 3, 16), text("topic/" + number));
            case MEDIUM_GROUPS -> join(text("g" + number / 90), noise(number, 6));
            case ONE_GROUP -> join(text("all"), text("n" + (1_000_000 + number)));
            case NESTED -> join(new byte[0], extremeDigits(number));
            case HIGH_BYTES -> join(new byte[0], highBytes(number));
            case LONG_PREFIX -> join(text("x".repeat(120) + number % 3), text("y".repeat(70) + number));
            case HUGE -> join(noise(number % 50, 4), noise(number, number % 40 == 0 ? 8000 : 9));
            case FRAMED -> framed(number);
        };
    }

    static byte[] groupOf(byte[] key) {
        return Arrays.copyOf(key, CheckedTable.GROUP.of(key, 0, key.length));
    }

    /** A bound above every key of this one's group. */
    static byte[] endOfGroup(byte[] key) {
        byte[] group = groupOf(key);
        byte[] end = Arrays.copyOf(group, group.length + 30);
        Arrays.fill(end, group.length, end.length, (byte) 0xFF);
        return end;
    }

    static byte[] noise(long seed, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }

    /** A table that is hashed on whole keys may work a hash out again, so its hashes can be chosen only by a search. */
    static List<RowKey> withHashesBetween(MemoryTable table, int first, int end, int count) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> table.hashed(noise(number, Long.BYTES), 0, Long.BYTES))
                .filter(key -> key.hash() >= first && key.hash() < end)
                .limit(count)
                .toList();
    }

    /** Neighbouring numbers differ only in the frame. */
    private static byte[] framed(int number) {
        int content = number / 6;
        byte[] key = noise(content, content % 100 == 0 ? 250 + content % 7 * 2 : 5 + content % 50);
        key[0] = (byte) (1 + number % 3);
        key[key.length - 2] = 0;
        key[key.length - 1] = (byte) (1 + number / 3 % 2);
        return key;
    }

    private static byte[] extremeDigits(int number) {
        byte[] alphabet = {0, (byte) 0x80, (byte) 0xFF};
        byte[] digits = new byte[20];
        int length = 0;
        for (int rest = number; rest > 0; rest = (rest - 1) / 3) {
            digits[length++] = alphabet[(rest - 1) % 3];
        }
        return Arrays.copyOf(digits, length);
    }

    private static byte[] highBytes(int number) {
        byte[] bytes = noise(number, 12);
        Arrays.fill(bytes, 0, number % 8, (byte) 0xFF);
        return bytes;
    }

    private static byte[] text(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    private static byte[] join(byte[] group, byte[] rest) {
        byte[] key = new byte[1 + group.length + rest.length];
        key[0] = (byte) group.length;
        System.arraycopy(group, 0, key, 1, group.length);
        System.arraycopy(rest, 0, key, 1 + group.length, rest.length);
        return key;
    }
}
