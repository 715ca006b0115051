package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Where the {@link AuditTrail} ended in each of the latest epochs that were trimmed, so that {@link LostCopies} can still be found. */
public record TrimmedEnds(List<End> ends) {
    public static final TrimmedEnds NONE = new TrimmedEnds(List.of());

    /**
     * @param last of the rows that no reset has moved
     * @param moved the {@linkplain LostCopies#fingerprint fingerprints} of the notes that follow it
     */
    public record End(Version last, List<Integer> moved) {
        /** The site's record keeps each. One more stands for too many. */
        private static final int MOST_MOVED = 1000;

        public End followedBy(List<Integer> more) {
            return new End(
                    last,
                    Stream.concat(moved.stream(), more.stream())
                            .limit(MOST_MOVED + 1)
                            .toList());
        }

        /** For a standby that has copied so far. */
        public LostCopies lostThrough(Version copied) {
            return last.compareTo(copied) < 0 && moved.size() <= MOST_MOVED
                    ? new LostCopies(last, copied, moved)
                    : LostCopies.NONE;
        }

        void write(ByteSink out) {
            last.write(out);
            out.writeList(moved, (fingerprint, to) -> to.writeInt(fingerprint));
        }

        static End read(ByteSource in) {
            return new End(Version.read(in), in.readList(ByteSource::readInt));
        }
    }

    /** The oldest row that was left has been deleted. No reset had moved it. */
    public TrimmedEnds past(Version row) {
        End end = new End(row, List.of());
        return !ends.isEmpty() && ends.getLast().last.epoch() == row.epoch()
                ? endingWith(end)
                : new TrimmedEnds(SiteMarks.latestWith(ends, end));
    }

    /** The same for one that a reset had moved. */
    public TrimmedEnds pastMoved(List<Integer> fingerprints) {
        return ends.isEmpty() ? this : endingWith(ends.getLast().followedBy(fingerprints));
    }

    private TrimmedEnds endingWith(End last) {
        return new TrimmedEnds(SiteMarks.latestWith(ends.subList(0, ends.size() - 1), last));
    }

    public Optional<End> lastBy(long epoch) {
        return ends.reversed().stream().filter(end -> end.last.epoch() <= epoch).findFirst();
    }
}
