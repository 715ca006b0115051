package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The random ids of a disk's last accepted boot and of every attempt since. Each is flushed before anyone hears of it,
 * so a healthy disk knows every recent boot that any other node has seen.
 *
 * @param firstCount the number of the first boot listed
 */
public record Boots(long firstCount, List<Long> ids) {
    public static final Boots NONE = new Boots(0, List.of(0L));
    private static final int ERA_SHIFT = 32;

    /** An era ends when a cluster goes on from old disks. What was seen of a disk in an earlier era no longer counts. */
    public static long eraOf(long count) {
        return count >>> ERA_SHIFT;
    }

    public static Boots ofEraAfter(long count) {
        return new Boots((eraOf(count) + 1) << ERA_SHIFT, NONE.ids);
    }

    public long count() {
        return firstCount + ids.size() - 1;
    }

    public long current() {
        return ids.getLast();
    }

    public Boots attempt(long id) {
        return new Boots(firstCount, Stream.concat(ids.stream(), Stream.of(id)).toList());
    }

    public Boots accepted() {
        return new Boots(count(), List.of(current()));
    }

    /** Whether a boot was seen that this disk knows nothing of. */
    public boolean lacks(long seenCount, long seenId) {
        return seenCount > count() || (seenCount >= firstCount && ids.get((int) (seenCount - firstCount)) != seenId);
    }

    public void write(ByteSink out) {
        out.writeVarLong(firstCount).writeList(ids, (id, sink) -> sink.writeLong(id));
    }

    public static Boots read(ByteSource in) {
        Boots boots = new Boots(in.readVarLong(), in.readList(ByteSource::readLong));
        if (boots.ids.isEmpty()) {
            throw new MalformedException("a list of boots is empty");
        }
        return boots;
    }
}
