package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of a {@link SiteRecord} that feature level 8 adds. A link of release 0.8 passes over it, so the site keeps it itself.
 *
 * @param forcedEpoch the pair's latest promotion that may have lost commits began the epochs above this. Zero if there was none
 * @param confirmedEpoch the last in which this primary knew that the other site had not taken over. Zero until it has served as one
 * @param discarded the commits of its own that it has given up for a new copy
 */
public record SiteMarks(long forcedEpoch, long confirmedEpoch, List<Discarded> discarded) {
    public static final SiteMarks NONE = new SiteMarks(0, 0, List.of());

    /** Each discard takes a generation, and there are no more of those. */
    private static final int MOST_DISCARDED = 450;

    public record Discarded(Version after, Version through) {}

    public SiteMarks forcedAt(long epoch) {
        return new SiteMarks(Math.max(forcedEpoch, epoch), confirmedEpoch, discarded);
    }

    public SiteMarks confirmedIn(long epoch) {
        return new SiteMarks(forcedEpoch, epoch, discarded);
    }

    public SiteMarks discarding(Version after, Version through) {
        Stream<Discarded> kept = discarded.stream().skip(discarded.size() < MOST_DISCARDED ? 0 : 1);
        return new SiteMarks(
                forcedEpoch,
                confirmedEpoch,
                Stream.concat(kept, Stream.of(new Discarded(after, through))).toList());
    }

    public boolean isDiscarded(Version commit) {
        return discarded.stream()
                .anyMatch(range -> commit.compareTo(range.after) > 0 && commit.compareTo(range.through) <= 0);
    }

    ByteSink write(ByteSink out) {
        return equals(NONE)
                ? out
                : out.writeVarLong(forcedEpoch).writeVarLong(confirmedEpoch).writeList(discarded, (range, to) -> {
                    range.after.write(to);
                    range.through.write(to);
                });
    }

    static SiteMarks read(ByteSource in) {
        return in.hasRemaining()
                ? new SiteMarks(
                        in.readVarLong(),
                        in.readVarLong(),
                        in.readList(from -> new Discarded(Version.read(from), Version.read(from))))
                : NONE;
    }
}
