package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.Queues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.SimpleString;

/**
 * One of the subscriptions that have had a name in turn. A message names those for which it was routed, since it may wait in a
 * bridge until one of them has a successor. Where the count is in doubt, it also names a {@link #atTime time}, under a tag of its own.
 *
 * @param tag stands for the name and for Twinlog's cluster, since a restore may lower the count
 * @param deletions how often the name had been deleted before it
 */
record Generation(long tag, long deletions) {
    /** A message's queues share it, and JMS hides a property with this prefix. */
    static final SimpleString PROPERTY = SimpleString.of("JMSTwinlogGenerations");

    private static final int BYTES = 2 * Long.BYTES;

    static Generation of(String name, long cluster, long deletions) {
        return new Generation(
                UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getMostSignificantBits() ^ cluster, deletions);
    }

    /** A subscription has the time of the deletion before it, and a message the latest at which its sender can have heard of one. */
    static Generation atTime(String name, long cluster, long millis) {
        return new Generation(~of(name, cluster, 0).tag, millis);
    }

    /** The subscription that follows the row's last deletion, by its count and by its time. */
    static List<Generation> allOf(String name, Queues.Entry row) {
        Generation counted = of(name, row.cluster(), row.deletions());
        return row.lastDeletedAt() == null
                ? List.of(counted)
                : List.of(counted, atTime(name, row.cluster(), row.lastDeletedAt()));
    }

    static Generation parse(String text) {
        String[] parts = text.split(":", -1);
        return new Generation(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
    }

    String text() {
        return tag + ":" + deletions;
    }

    static void mark(Message message, Collection<Generation> all) {
        if (!all.isEmpty()) {
            ByteBuffer bytes = ByteBuffer.allocate(all.size() * BYTES);
            all.forEach(one -> bytes.putLong(one.tag).putLong(one.deletions));
            message.putExtraBytesProperty(PROPERTY, bytes.array());
        }
    }

    static List<Generation> marksOf(Message message) {
        byte[] mark = message.getExtraBytesProperty(PROPERTY);
        if (mark == null) {
            return List.of();
        }
        List<Generation> all = new ArrayList<>();
        for (ByteBuffer bytes = ByteBuffer.wrap(mark); bytes.remaining() >= BYTES; ) {
            all.add(new Generation(bytes.getLong(), bytes.getLong()));
        }
        return all;
    }

    /** Whether the message was routed for a predecessor of this one. */
    boolean cameAfter(Message message) {
        return marksOf(message).stream().anyMatch(this::follows);
    }

    boolean follows(Generation other) {
        return tag == other.tag && deletions > other.deletions;
    }
}
