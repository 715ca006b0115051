package io.twinlog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The messages of QoS 2 that brokers have accepted from a device, and that it has yet to release. They go from each of its connections
 * to the next, on whichever broker. Safe on any thread.
 *
 * <p>A number alone would not do: a device that is told of no session may forget its own, and use the number for a new message. That
 * may even be an equal one. So an inherited receipt serves its whole connection, but is not passed on once the device has {@linkplain
 * #notePacket gone on} without it.
 */
public final class Receipts {
    private static final Pattern RECEIPT = Pattern.compile("([1-9][0-9]{0,4}):([0-9a-f]{8})");
    private static final int HIGHEST_NUMBER = 65_535;

    /**
     * MQTT has a device send its open messages and releases again as soon as it has its CONNACK. Some first subscribe or publish, and
     * some wait for each answer. The adapter for Aedes has the same time.
     */
    private static final Duration REPEATS_WITHIN = Duration.ofSeconds(3);

    private final Map<Integer, Integer> digests = new TreeMap<>();

    /** The inherited ones that the device has yet to send again. */
    private final Set<Integer> unclaimed = new HashSet<>();

    /** The inherited ones that it has sent again, and has yet to release. */
    private final Set<Integer> repeated = new HashSet<>();

    private Duration repeatedAt = Duration.ZERO;
    private Duration lastPacketAt = Duration.ZERO;

    /** Before its last packet. */
    private boolean hadMovedOn;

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
        boolean isEqual = Integer.valueOf(digest).equals(digests.get(number));
        // Some clients set no DUP. Their message may be a new one, but it does not show that they have gone on.
        if (isEqual && unclaimed.contains(number) && (dup || !hadMovedOn)) {
            repeated.add(number);
            repeatedAt = lastPacketAt;
        }
        boolean isRepeat = dup && isEqual;
        if (isRepeat) {
            unclaimed.remove(number);
        }
        return isRepeat;
    }

    /**
     * Call it for each packet that comes after the CONNACK, before the other methods.
     *
     * @param dup whether it is a PUBLISH with that flag
     * @param released its number if it is a PUBREL, and otherwise 0
     */
    public synchronized void notePacket(Duration sinceConnack, boolean dup, int released) {
        hadMovedOn = hasMovedOn();
        lastPacketAt = sinceConnack;
        if (dup || repeated.remove(released) || unclaimed.contains(released)) {
            repeatedAt = sinceConnack;
        }
    }

    private boolean hasMovedOn() {
        return lastPacketAt.minus(repeatedAt).compareTo(REPEATS_WITHIN) >= 0;
    }

    /** Call it only once the broker has the message, since its repeat is then dropped. */
    public synchronized void accepted(int number, int digest) {
        unclaimed.remove(number);
        digests.put(number, digest);
    }

    public synchronized void released(int number) {
        unclaimed.remove(number);
        digests.remove(number);
    }

    /** {@code NUMBER:DIGEST} for each that the device may still repeat, with commas between. A digest has eight hexadecimal digits. */
    public synchronized String text() {
        return digests.entrySet().stream()
                .filter(each -> !hasMovedOn() || !unclaimed.contains(each.getKey()))
                .map(each -> each.getKey() + ":" + HexFormat.of().toHexDigits(each.getValue()))
                .collect(Collectors.joining(","));
    }

    /** @throws Failure if it is not in the form of {@link #text}. Nothing changes then */
    public synchronized void replaceWith(String text) {
        new Receipts().replaceWithReadable(text).ifPresent(flaw -> {
            throw ErrorCode.BAD_REQUEST.failure(flaw);
        });
        var unused = replaceWithReadable(text);
    }

    /** Leaves out the items that are not in the form of {@link #text}, and says what is wrong with the first. */
    public synchronized Optional<String> replaceWithReadable(String text) {
        digests.clear();
        unclaimed.clear();
        List<String> unreadable = new ArrayList<>();
        for (String item : Rows.items(text)) {
            Matcher receipt = RECEIPT.matcher(item);
            if (receipt.matches() && Integer.parseInt(receipt.group(1)) <= HIGHEST_NUMBER) {
                digests.put(Integer.parseInt(receipt.group(1)), HexFormat.fromHexDigits(receipt.group(2)));
            } else {
                unreadable.add(item);
            }
        }
        return unreadable.stream()
                .findFirst()
                .map(item ->
                        "expected a packet number, a colon and eight hexadecimal digits, found " + Failure.quote(item));
    }

    /** Adds one of the device's last connection, which that could not leave. Call it before the CONNACK. */
    public synchronized void recover(int number, int digest) {
        if (digests.putIfAbsent(number, digest) == null) {
            unclaimed.add(number);
        }
    }

    /** Takes those that an earlier connection has left. */
    synchronized void inherit(String text) {
        replaceWith(text);
        unclaimed.addAll(digests.keySet());
    }
}
