package io.twinlog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The messages of QoS 2 that brokers have accepted from a device, and that it has yet to release. They go from each of its connections
 * to the next, on whichever broker. Safe on any thread.
 *
 * <p>A number alone would not do: a device that is told of no session may forget its own, and use the number for a new message.
 */
public final class Receipts {
    private static final Pattern RECEIPT = Pattern.compile("([1-9][0-9]{0,4}):([0-9a-f]{8})");
    private static final int HIGHEST_NUMBER = 65_535;

    private final Map<Integer, Integer> digests = new TreeMap<>();

    /** The first four bytes of the SHA-256 of the topic, a zero byte and the payload. It leaves the buffer's position alone. */
    public static int digest(String topic, ByteBuffer payload) {
        try {
            MessageDigest sha = MessageDigest.getInstance("SHA-256");
            sha.update(topic.getBytes(UTF_8));
            sha.update((byte) 0);
            sha.update(payload.duplicate());
            return ByteBuffer.wrap(sha.digest()).getInt();
        } catch (NoSuchAlgorithmException inEveryJvm) {
            throw new AssertionError(inEveryJvm);
        }
    }

    /** Whether to acknowledge a PUBLISH of QoS 2, and publish nothing. */
    public synchronized boolean isRepeat(int number, boolean dup, int digest) {
        return dup && Integer.valueOf(digest).equals(digests.get(number));
    }

    /** Call it only once the broker has the message, since its repeat is then dropped. */
    public synchronized void accepted(int number, int digest) {
        digests.put(number, digest);
    }

    public synchronized void released(int number) {
        digests.remove(number);
    }

    /** {@code NUMBER:DIGEST} for each, with commas between. A digest has eight hexadecimal digits. */
    public synchronized String text() {
        return digests.entrySet().stream()
                .map(each -> each.getKey() + ":" + HexFormat.of().toHexDigits(each.getValue()))
                .collect(Collectors.joining(","));
    }

    /** @throws Failure if it is not in the form of {@link #text}. Nothing changes then */
    public synchronized void replaceWith(String text) {
        Map<Integer, Integer> parsed = new TreeMap<>();
        for (String item : Rows.items(text)) {
            Matcher receipt = RECEIPT.matcher(item);
            if (!receipt.matches() || Integer.parseInt(receipt.group(1)) > HIGHEST_NUMBER) {
                throw ErrorCode.BAD_REQUEST.failure(
                        "expected a packet number, a colon and eight hexadecimal digits, found " + Failure.quote(item));
            }
            parsed.put(Integer.parseInt(receipt.group(1)), HexFormat.fromHexDigits(receipt.group(2)));
        }
        digests.clear();
        digests.putAll(parsed);
    }
}
