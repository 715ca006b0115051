package io.twinlog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest endings of one kind, in a fixed number of bytes. They come at the rate of a wave and are seldom sought, so adding one keeps
 * no object, and a search reads them all. Safe on any thread.
 */
final class EndingLog {
    private static final int SEGMENT_BYTES = 64 << 10;

    /** Anybody can send longer texts, with no password. */
    static final int MOST_CHARS = 200;

    private static final Cause[] CAUSES = Cause.values();
    private static final int TEXTS = 5;
    private static final int FIXED_BYTES = 2 * Integer.BYTES + Long.BYTES + 1 + TEXTS * Short.BYTES;
    private static final byte[] NONE = {};

    private final Ending.Kind kind;
    private final int mostSegments;

    /** The newest comes first. What has been written never changes. */
    private final Deque<ByteBuffer> segments = new ArrayDeque<>();

    EndingLog(Ending.Kind kind, int mostBytes) {
        this.kind = kind;
        this.mostSegments = mostBytes / SEGMENT_BYTES;
    }

    /** @param tenant is kept whole, since it decides who may see this */
    void add(Request device, @Nullable String tenant, Cause cause, @Nullable String detail, long nowNanos) {
        byte[][] texts = {
            cut(device.clientId()),
            cut(detail),
            cut(device.user()),
            tenant == null ? NONE : tenant.getBytes(UTF_8),
            cut(device.address())
        };
        int length = FIXED_BYTES;
        for (byte[] text : texts) {
            length += text.length;
        }
        synchronized (this) {
            ByteBuffer out = withRoomFor(length);
            out.putInt(length)
                    .putInt(device.clientId().hashCode())
                    .putLong(nowNanos)
                    .put((byte) cause.ordinal());
            for (byte[] text : texts) {
                out.putShort((short) text.length).put(text);
            }
        }
    }

    private static byte[] cut(@Nullable String text) {
        return text == null
                ? NONE
                : text.substring(0, Math.min(text.length(), MOST_CHARS)).getBytes(UTF_8);
    }

    private ByteBuffer withRoomFor(int length) {
        if (segments.isEmpty() || segments.getFirst().remaining() < length) {
            if (segments.size() == mostSegments) {
                segments.removeLast();
            }
            segments.addFirst(ByteBuffer.allocate(SEGMENT_BYTES));
        }
        return segments.getFirst();
    }

    Optional<Ending> latest(String clientId, Predicate<Ending> isWanted, long nowNanos) {
        String stored = new String(cut(clientId), UTF_8);
        for (ByteBuffer segment : written()) {
            Ending found = null;
            for (int at = 0; at < segment.limit(); at += segment.getInt(at)) {
                if (segment.getInt(at + Integer.BYTES) == clientId.hashCode()) {
                    found = read(segment.position(at + 2 * Integer.BYTES), stored, nowNanos)
                            .filter(isWanted)
                            .orElse(found);
                }
            }
            if (found != null) {
                return Optional.of(found);
            }
        }
        return Optional.empty();
    }

    private synchronized List<ByteBuffer> written() {
        List<ByteBuffer> views = new ArrayList<>();
        segments.forEach(segment -> views.add(segment.duplicate().flip()));
        return views;
    }

    private Optional<Ending> read(ByteBuffer in, String clientId, long nowNanos) {
        Duration age = Duration.ofNanos(Math.max(0, nowNanos - in.getLong()));
        Cause cause = CAUSES[in.get()];
        if (!text(in).equals(clientId)) {
            return Optional.empty();
        }
        String detail = text(in);
        return Optional.of(new Ending(
                kind,
                cause.label(),
                detail.isEmpty() ? cause.description() : detail,
                text(in),
                orNull(text(in)),
                orNull(text(in)),
                age));
    }

    private static String text(ByteBuffer in) {
        byte[] bytes = new byte[in.getShort()];
        in.get(bytes);
        return new String(bytes, UTF_8);
    }

    private static @Nullable String orNull(String text) {
        return text.isEmpty() ? null : text;
    }
}
