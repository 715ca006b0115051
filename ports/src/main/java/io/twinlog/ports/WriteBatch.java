package io.twinlog.ports;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import java.util.ArrayList;
import java.util.List;

/** Changes to a {@link Store} that take effect together, in order. The arrays must not change afterwards. */
public final class WriteBatch {
    private static final int PUT = 0;
    private static final int DELETE = 1;
    private static final int DELETE_RANGE = 2;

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

    public ByteSink write(ByteSink out) {
        for (Change change : changes) {
            switch (change) {
                case Put put -> out.writeByte(PUT).writeBytes(put.key).writeBytes(put.value);
                case Delete delete -> out.writeByte(DELETE).writeBytes(delete.key);
                case DeleteRange range ->
                    out.writeByte(DELETE_RANGE).writeBytes(range.from).writeBytes(range.to);
            }
        }
        return out;
    }

    /** Adds the changes in all the remaining bytes. */
    public WriteBatch readAll(ByteSource in) {
        while (in.hasRemaining()) {
            switch (in.readByte()) {
                case PUT -> put(in.readBytes(), in.readBytes());
                case DELETE -> delete(in.readBytes());
                case DELETE_RANGE -> deleteRange(in.readBytes(), in.readBytes());
                default -> throw new MalformedException("a batch has a change of an unknown kind");
            }
        }
        return this;
    }

    public long bytes() {
        return bytes;
    }
}
