package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;
import java.util.List;

/**
 * The notes that a standby has copied from commits which its primary has lost since: those whose origins are in a range.
 *
 * @param moved the {@linkplain #fingerprint fingerprints} of notes in that range that a reset has kept, under other versions
 */
public record LostCopies(Version after, Version through, List<Integer> moved) {
    public static final LostCopies NONE = new LostCopies(Version.ZERO, Version.ZERO, List.of());

    /** It is stored, and Java specifies each of these hashes. */
    public static int fingerprint(long timeMillis, String action, String target) {
        return List.of(timeMillis, action, target).hashCode();
    }

    public boolean include(Version origin, int fingerprint) {
        return origin.compareTo(after) > 0 && origin.compareTo(through) <= 0 && !moved.contains(fingerprint);
    }

    public void write(ByteSink out) {
        after.write(out);
        through.write(out);
        out.writeList(moved, (fingerprint, to) -> to.writeInt(fingerprint));
    }

    public static LostCopies read(ByteSource in) {
        return new LostCopies(Version.read(in), Version.read(in), in.readList(ByteSource::readInt));
    }
}
