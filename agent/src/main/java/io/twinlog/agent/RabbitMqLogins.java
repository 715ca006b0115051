package io.twinlog.agent;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a login has been ended before it became a connection that RabbitMQ could close. Its client decides how long that takes.
 *
 * <p>Each login gets the number of the {@link Losses} that were being gathered before its user was read. An MQTT login is found again
 * by its client ID. Any other gets the number as a tag, which RabbitMQ repeats in each question.
 */
final class RabbitMqLogins {
    record Device(String user, String client) {}

    private record Past(Losses losses, long closedAtNanos) {}

    private static final String TAG = "twinlog-";
    private static final Pattern IN_TAGS = Pattern.compile("(?:^| )" + TAG + "([0-9]{1,4})(?: |$)");

    /** RabbitMQ never frees the name of a tag, so the numbers go round. That takes a quarter of an hour of losses at least. */
    private static final int NUMBERS = 4096;

    /** RabbitMQ gives a handshake ten seconds by default. */
    private static final Duration KEPT = Duration.ofMinutes(1);

    private final Map<Device, Integer> devices = Caffeine.newBuilder()
            .expireAfterWrite(KEPT)
            .<Device, Integer>build()
            .asMap();

    // The rest is guarded by this object.
    private final Deque<Past> latestFirst = new ArrayDeque<>();

    /** It begins anywhere, so that the tags of an earlier agent are unknown. */
    private int number = ThreadLocalRandom.current().nextInt(NUMBERS);

    private final Supplier<Losses> gathering;

    /** @param gathering gives the losses that have yet to be {@linkplain #close closed} */
    RabbitMqLogins(Supplier<Losses> gathering) {
        this.gathering = gathering;
    }

    synchronized int number() {
        return number;
    }

    /** Call it before other losses are gathered in their place. */
    synchronized void close(Losses losses) {
        long now = System.nanoTime();
        if (!losses.isEmpty()) {
            latestFirst.addFirst(new Past(losses, now));
            number = (number + 1) % NUMBERS;
        }
        latestFirst.removeIf(past -> now - past.closedAtNanos > KEPT.toNanos());
    }

    /** Gives what to add to the login's tags. */
    String admit(String user, @Nullable String client, int numberBefore) {
        if (client == null) {
            return " " + TAG + numberBefore;
        }
        devices.put(new Device(user, client), numberBefore);
        return "";
    }

    /** Those that have logged in lately. Remove any that has been closed. */
    Set<Device> recentDevices() {
        return devices.keySet();
    }

    /** @param isOpening whether the question comes only before a connection is open, so that no old login can ask it */
    boolean hasEnded(String user, @Nullable String client, @Nullable String tags, boolean isOpening) {
        OptionalInt own = numberOf(user, client, tags);
        return own.isPresent() && hasEnded(user, own.getAsInt(), isOpening);
    }

    private boolean hasEnded(String user, int own, boolean isOpening) {
        // First, so that losses which are closed meanwhile are seen in one place or the other.
        boolean isEnding = gathering.get().end(user);
        synchronized (this) {
            int since = Math.floorMod(number - own, NUMBERS);
            return since > latestFirst.size()
                    ? isOpening
                    : isEnding || latestFirst.stream().limit(since).anyMatch(past -> past.losses.end(user));
        }
    }

    private OptionalInt numberOf(String user, @Nullable String client, @Nullable String tags) {
        Matcher tag = IN_TAGS.matcher(tags == null ? "" : tags);
        if (tag.find()) {
            return OptionalInt.of(Integer.parseInt(tag.group(1)));
        }
        Integer known = client == null ? null : devices.get(new Device(user, client));
        return known == null ? OptionalInt.empty() : OptionalInt.of(known);
    }
}
