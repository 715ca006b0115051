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
 * @param lost the same for what it had copied
 */
public record SiteMarks(
        long forcedEpoch, long confirmedEpoch, List<Discarded> discarded, List<LostCopies> lost, TrimmedEnds trimmed) {
    public static final SiteMarks NONE = new SiteMarks(0, 0, List.of(), List.of(), TrimmedEnds.NONE);

    /** Each discard takes a generation, and there are no more of those. */
    private static final int MOST_DISCARDED = 450;

    public record Discarded(Version after, Version through) {}

    public SiteMarks forcedAt(long epoch) {
        return new SiteMarks(Math.max(forcedEpoch, epoch), confirmedEpoch, discarded, lost, trimmed);
    }

    public SiteMarks confirmedIn(long epoch) {
        return new SiteMarks(forcedEpoch, epoch, discarded, lost, trimmed);
    }

    public SiteMarks discarding(Version after, Version through) {
        return new SiteMarks(
                forcedEpoch, confirmedEpoch, latestWith(discarded, new Discarded(after, through)), lost, trimmed);
    }

    public SiteMarks losing(LostCopies copies) {
        return copies.equals(LostCopies.NONE)
                ? this
                : new SiteMarks(forcedEpoch, confirmedEpoch, discarded, latestWith(lost, copies), trimmed);
    }

    public SiteMarks with(TrimmedEnds next) {
        return new SiteMarks(forcedEpoch, confirmedEpoch, discarded, lost, next);
    }

    static <T> List<T> latestWith(List<T> earlier, T next) {
        return Stream.concat(earlier.stream().skip(earlier.size() < MOST_DISCARDED ? 0 : 1), Stream.of(next))
                .toList();
    }

    public boolean isDiscarded(Version commit) {
        return discarded.stream()
                .anyMatch(range -> commit.compareTo(range.after) > 0 && commit.compareTo(range.through) <= 0);
    }

    ByteSink write(ByteSink out) {
        return equals(NONE)
                ? out
                : out.writeVarLong(forcedEpoch)
                        .writeVarLong(confirmedEpoch)
                        .writeList(discarded, (range, to) -> {
                            range.after.write(to);
                            range.through.write(to);
                        })
                        .writeList(lost, LostCopies::write)
                        .writeList(trimmed.ends(), TrimmedEnds.End::write);
    }

    static SiteMarks read(ByteSource in) {
        return in.hasRemaining()
                ? new SiteMarks(
                        in.readVarLong(),
                        in.readVarLong(),
                        in.readList(from -> new Discarded(Version.read(from), Version.read(from))),
                        in.readList(LostCopies::read),
                        new TrimmedEnds(in.readList(TrimmedEnds.End::read)))
                : NONE;
    }
}
