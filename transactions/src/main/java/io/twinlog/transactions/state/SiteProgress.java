package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;
import org.jspecify.annotations.Nullable;

/**
 * How much a standby has of its primary.
 *
 * @param position in the primary's change log. One with no time names only a version, and no commit
 * @param revision of the primary's schema. The edits up to it are not made again
 * @param cursor the store's key at which the first copy goes on, or null once it has read every table
 * @param expiryMillis the latest reading of the primary's {@link ExpiryClock}, or zero. A reset there can set it back
 * @param currentAtMillis it has all that the primary had acknowledged by this time of its own wall clock. Zero if it never had
 * @param isDrained whether the primary was fenced at that time
 */
public record SiteProgress(
        ChangePosition position,
        long revision,
        byte @Nullable [] cursor,
        long expiryMillis,
        long currentAtMillis,
        boolean isDrained,
        LastWrites writes) {
    public static final SiteProgress NONE = after(Version.ZERO);

    /** For tables that are the primary's as of this version. */
    public static SiteProgress after(Version version) {
        return at(new ChangePosition(version, 0, 0, 0));
    }

    public static SiteProgress at(ChangePosition position) {
        return new SiteProgress(position, 0, null, 0, 0, false, LastWrites.by(position.version()));
    }

    public boolean isNone() {
        return position.version().equals(Version.ZERO);
    }

    /** Whether the page has the commits that come next, in the same history. */
    public boolean isContinuedBy(RedoPage page) {
        return position.timeMillis() == 0 ? !page.isGap() : page.continues(position);
    }

    public SiteProgress with(LoggedCommit commit) {
        long later = commit.schemaChange() instanceof SchemaChange.Edit change
                ? Math.max(revision, change.edit().revision())
                : revision;
        long expiry = latestExpiry(commit.position().expiryMillis());
        // An era may have undone changes of any table.
        LastWrites known = commit.beginsEra() ? LastWrites.by(commit.version()) : writes.with(commit);
        return new SiteProgress(commit.position(), later, cursor, expiry, currentAtMillis, false, known);
    }

    public SiteProgress copyingFrom(byte @Nullable [] next) {
        return new SiteProgress(position, revision, next, expiryMillis, currentAtMillis, false, writes);
    }

    public SiteProgress currentAt(long millis, long primarysExpiryMillis, boolean drained) {
        return new SiteProgress(
                position, revision, cursor, latestExpiry(primarysExpiryMillis), millis, drained, writes);
    }

    private long latestExpiry(long reading) {
        return reading == 0 ? expiryMillis : reading;
    }

    ByteSink write(ByteSink out) {
        position.write(out).writeVarLong(revision).writeOptionalBytes(cursor);
        return writes.write(
                out.writeVarLong(expiryMillis).writeVarLong(currentAtMillis).writeBoolean(isDrained));
    }

    static SiteProgress read(ByteSource in) {
        return new SiteProgress(
                ChangePosition.read(in),
                in.readVarLong(),
                in.readOptionalBytes(),
                in.readVarLong(),
                in.readVarLong(),
                in.readBoolean(),
                LastWrites.read(in));
    }
}
