package io.twinlog.transactions.site;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.SiteRecord;

/**
 * A site as its lock manager saw it, after a request.
 *
 * @param version it covers all that the site had acknowledged before the request
 * @param nowMillis by the lock manager's wall clock
 * @param tables how many it has
 * @param hasCredentials whether its callers need one
 * @param isForRoot whether the caller has shown the root token, or needs none
 * @param lagMillis see {@link LinkNews#lagMillis}
 */
public record SiteView(
        Version version,
        SiteRecord record,
        long nowMillis,
        int tables,
        boolean hasCredentials,
        long lagMillis,
        boolean isForRoot) {
    public long epoch() {
        return version.epoch();
    }

    public long generation() {
        return Generations.of(epoch());
    }

    /** Whether the reset that begins its phase is still to come. */
    public boolean isTurning() {
        return record.epoch() > epoch();
    }

    public boolean is(SiteRecord.Phase phase) {
        return record.phase() == phase;
    }

    public boolean awaitsOther() {
        return record.awaitsOtherIn(epoch());
    }

    public boolean isPairedWith(SiteView other) {
        return record.otherId() == other.record.siteId() && other.record.otherId() == record.siteId();
    }

    /** Whether this site has been, or has followed, a later primary of the same tables than the other's present generation. */
    public boolean supersedes(SiteView other) {
        long followed = Generations.of(record.progress().position().version().epoch());
        long latest = (record.phase().hasOwnTables() ? generation() : followed) & ~1;
        return record.sharedId() == other.record.sharedId() && latest > other.generation();
    }

    public static void write(
            SiteRecord record,
            long nowMillis,
            int tables,
            boolean hasCredentials,
            long lagMillis,
            boolean isForRoot,
            ByteSink out) {
        out.writeBytes(record.encode())
                .writeLong(nowMillis)
                .writeVarLong(tables)
                .writeBoolean(hasCredentials)
                .writeVarLong(lagMillis)
                .writeBoolean(isForRoot);
    }

    public static SiteView decode(Version version, byte[] encoded) {
        ByteSource in = new ByteSource(encoded);
        SiteRecord record = SiteRecord.decode(in.readBytes());
        long nowMillis = in.readLong();
        return new SiteView(
                version,
                record,
                nowMillis,
                in.readVarInt(),
                in.readBoolean(),
                // Release 0.8 sends none.
                in.hasRemaining()
                        ? in.readVarLong()
                        : Math.abs(nowMillis - record.progress().currentAtMillis()),
                !in.hasRemaining() || in.readBoolean());
    }
}
