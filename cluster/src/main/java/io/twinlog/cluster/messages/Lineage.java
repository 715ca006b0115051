package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Tells the histories of two disk logs apart, even if they have the same terms. It lists the committed entries that
 * amend the configuration. A history that goes on from restarted nodes begins with such an entry, which names their new processes.
 *
 * @param era that of the log's last entry
 * @param marks every amendment after the first mark, which only says where the list begins. Empty if nothing is known
 * @param through the last entry that the list covers
 * @param seating the last amendment of a configuration whose seats were changing, however long ago
 * @param seatings like {@code marks}, but no excerpt drops one, and it gains only those that were the {@code seating}
 */
public record Lineage(long era, List<Mark> marks, long through, Mark seating, List<Mark> seatings) {
    public static final Lineage UNKNOWN = new Lineage(0, List.of(), 0, Mark.NONE, List.of());

    private static final int MOST_MARKS = 32;

    public record Mark(long index, int fingerprint) {
        public static final Mark NONE = new Mark(0, 0);

        public void write(ByteSink out) {
            out.writeVarLong(index).writeInt(fingerprint);
        }

        public static Mark read(ByteSource in) {
            return new Mark(in.readVarLong(), in.readInt());
        }
    }

    /** Release 0.5 kept no seatings, but its marks include the latest. */
    public Lineage {
        seatings = seatings.isEmpty() ? marks : seatings;
    }

    public Lineage followedBy(Mark next, boolean changesSeats) {
        List<Mark> latest = append(marks, next);
        return changesSeats
                ? new Lineage(era, latest, next.index(), next, append(seatings, next))
                : new Lineage(era, latest, next.index(), seating, seatings);
    }

    /**
     * As much as a beacon carries: the latest marks, or those from the receiver's last if that is earlier.
     * After a fork all marks differ, so that is where it shows.
     */
    public Lineage excerptFor(Lineage receiver) {
        int first = marks.size() - MOST_MARKS;
        if (first <= 0) {
            return this;
        }
        boolean comparable = receiver.isKnown()
                && receiver.era == era
                && receiver.through > marks.getFirst().index();
        while (comparable
                && first > 0
                && marks.get(first).index() >= receiver.marks.getLast().index()) {
            first--;
        }
        List<Mark> some = marks.subList(first, first + MOST_MARKS);
        return new Lineage(
                era,
                some,
                some.getLast().equals(marks.getLast())
                        ? through
                        : some.getLast().index(),
                seating,
                seatings);
    }

    /** Whether this may be an excerpt that was not made for the receiver. */
    public boolean beginsBeyond(Lineage receiver) {
        return marks.size() == MOST_MARKS
                && receiver.isKnown()
                && marks.getFirst().index() >= receiver.marks.getLast().index();
    }

    private static List<Mark> append(List<Mark> marks, Mark next) {
        return Stream.concat(marks.stream(), Stream.of(next)).toList();
    }

    public boolean isKnown() {
        return !marks.isEmpty();
    }

    /** Histories of two eras may differ on an operator's word, and are not compared here. */
    public boolean contradicts(Lineage other) {
        return !sharedRange(other).equals(other.sharedRange(this));
    }

    /** The first entry that is known to differ between the two histories. */
    public OptionalLong firstContradiction(Lineage other) {
        List<Mark> ours = sharedRange(other);
        List<Mark> theirs = other.sharedRange(this);
        return Stream.concat(ours.stream(), theirs.stream())
                .filter(mark -> !ours.contains(mark) || !theirs.contains(mark))
                .mapToLong(Mark::index)
                .min();
    }

    /** Some entries of this history that the other lacks. Those that changed the seats show across eras, and past any excerpt. */
    public LongStream differencesFrom(Lineage other) {
        Stream<Mark> ownSeatings = seatings.reversed().stream()
                .takeWhile(mark -> changedSeatsWithout(other)
                        && mark.index() > other.seatings.getFirst().index()
                        && !other.seatings.contains(mark)
                        && !other.marks.contains(mark));
        return LongStream.concat(firstContradiction(other).stream(), ownSeatings.mapToLong(Mark::index));
    }

    public boolean hasSeating(Mark mark) {
        return seating.equals(mark) || seatings.contains(mark);
    }

    /**
     * Whether this history is known to have gone on for longer without a reset after the two parted. That speaks for it, since
     * disks that go back are reset right where their log ends.
     */
    public boolean ranOnLongerThan(Lineage other) {
        return departureFrom(other)
                .flatMap(ours -> other.departureFrom(this)
                        .map(theirs -> undisturbedUntil(ours) > other.undisturbedUntil(theirs)))
                .orElse(false);
    }

    private long undisturbedUntil(Mark departure) {
        return seatings.contains(departure) ? Long.MAX_VALUE : departure.index();
    }

    /**
     * This history's first mark after it parted from the other. Empty if that is so far back that an excerpt might lack it, so
     * the other side gets the same answer from the excerpt.
     */
    public Optional<Mark> departureFrom(Lineage other) {
        List<Mark> recent = marks.reversed().stream().limit(MOST_MARKS - 1).toList();
        List<Mark> own =
                recent.stream().takeWhile(mark -> !other.marks.contains(mark)).toList();
        return own.isEmpty() || own.size() == recent.size() ? Optional.empty() : Optional.of(own.getLast());
    }

    /** Whether the other history has this one's latest configuration too. */
    public boolean sharesConfigWith(Lineage other) {
        return marks.size() <= 1 || other.marks.contains(marks.getLast());
    }

    /** Whether the other history, as far as it is committed, lacks this one's latest change of seats. */
    public boolean changedSeatsWithout(Lineage other) {
        return other.isKnown()
                && seating.index() > other.seatings.getFirst().index()
                && !other.seatings.contains(seating);
    }

    /** This history's marks among the entries that both lists cover. */
    private List<Mark> sharedRange(Lineage other) {
        if (!isKnown() || !other.isKnown() || era != other.era) {
            return List.of();
        }
        long after = Math.max(marks.getFirst().index(), other.marks.getFirst().index());
        long last = Math.min(through, other.through);
        return marks.reversed().stream()
                .takeWhile(mark -> after < mark.index())
                .filter(mark -> mark.index() <= last)
                .toList();
    }

    /** Nothing may follow it, since it takes no room if it is unknown. */
    public void write(ByteSink out) {
        if (isKnown()) {
            out.writeVarLong(era).writeList(marks, Mark::write).writeVarLong(through);
            seating.write(out);
            out.writeList(seatings, Mark::write);
        }
    }

    public static Lineage read(ByteSource in) {
        if (!in.hasRemaining()) {
            return UNKNOWN;
        }
        return new Lineage(
                in.readVarLong(),
                in.readList(Mark::read),
                in.readVarLong(),
                in.hasRemaining() ? Mark.read(in) : Mark.NONE,
                in.hasRemaining() ? in.readList(Mark::read) : List.of());
    }
}
