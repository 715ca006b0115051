package io.twinlog.transactions.diskrows;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of the keys in a {@link RowCache}, all of one of its tables.
 *
 * @param next null after the last page
 */
public record CachedKeys(
        int cacheTable, List<byte[]> keys, @Nullable Cursor next) {
    /** Stands in the first table whose id is at least this one, and if it is the very one, after this key. */
    public record Cursor(int cacheTable, byte @Nullable [] after) {
        public static final Cursor START = new Cursor(Integer.MIN_VALUE, null);

        public ByteSink write(ByteSink out) {
            return out.writeInt(cacheTable).writeOptionalBytes(after);
        }

        public static Cursor read(ByteSource in) {
            return new Cursor(in.readInt(), in.readOptionalBytes());
        }
    }

    public byte[] encode() {
        ByteSink out = new ByteSink().writeInt(cacheTable).writeList(keys, (key, to) -> to.writeBytes(key));
        out.writeBoolean(next != null);
        return (next == null ? out : next.write(out)).toByteArray();
    }

    public static CachedKeys read(ByteSource in) {
        return new CachedKeys(
                in.readInt(), in.readList(ByteSource::readBytes), in.readBoolean() ? Cursor.read(in) : null);
    }
}
