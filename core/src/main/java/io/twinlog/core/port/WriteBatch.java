package io.twinlog.core.port;

import java.util.ArrayList;
import java.util.List;

/** Changes to a {@link Store} that take effect together, in order. The arrays must not change afterwards. */
public final class WriteBatch {
    public sealed interface Change {}

    public record Put(byte[] key, byte[] value) implements Change {}

    public record Delete(byte[] key) implements Change {}

    /** The range includes {@code from} and excludes {@code to}. */
    public record DeleteRange(byte[] from, byte[] to) implements Change {}

    private final List<Change> changes = new ArrayList<>();
    private long bytes;

    public WriteBatch put(byte[] key, byte[] value) {
        return add(new Put(key, value), key.length + value.length);
    }

    public WriteBatch delete(byte[] key) {
        return add(new Delete(key), key.length);
    }

    public WriteBatch deleteRange(byte[] from, byte[] to) {
        return add(new DeleteRange(from, to), from.length + to.length);
    }

    private WriteBatch add(Change change, int size) {
        changes.add(change);
        bytes += size;
        return this;
    }

    public List<Change> changes() {
        return changes;
    }

    public long bytes() {
        return bytes;
    }
}
