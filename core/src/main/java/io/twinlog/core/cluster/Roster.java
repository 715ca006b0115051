package io.twinlog.core.cluster;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.raft.Member;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The epoch and the seats. It changes only by an entry of the disk log, and committed versions also spread by gossip.
 *
 * @param revision how many times it has changed
 * @param outgoing the old seats while seats change, and otherwise none
 * @param joiners the caught-up nodes of the newest seats, whose processes count as up until the next reset
 * @param moved addresses that an operator gave, which override those that nodes were started with
 */
record Roster(
        long revision, Epoch epoch, List<Seat> seats, List<Seat> outgoing, List<Joiner> joiners, List<Seat> moved) {
    record Joiner(Member process, Member disk) {
        void write(ByteSink out) {
            RaftCodec.write(process, out);
            RaftCodec.write(disk, out);
        }

        static Joiner read(ByteSource in) {
            return new Joiner(RaftCodec.readMember(in), RaftCodec.readMember(in));
        }
    }

    static Roster first(List<Seat> seats) {
        return new Roster(0, Epoch.NONE, seats, List.of(), List.of(), List.of());
    }

    boolean changing() {
        return !outgoing.isEmpty();
    }

    /** The sets of seats that must each have a majority. */
    List<List<String>> seatSets() {
        return changing() ? List.of(Seat.names(seats), Seat.names(outgoing)) : List.of(Seat.names(seats));
    }

    List<String> allSeats() {
        return changing()
                ? seatSets().stream().flatMap(List::stream).distinct().sorted().toList()
                : Seat.names(seats);
    }

    boolean hasMajority(Predicate<String> counts) {
        return seatSets().stream().allMatch(set -> set.stream().filter(counts).count() > set.size() / 2);
    }

    /** Whether this process is up in the epoch by the roster's word alone, even before it has heard so. */
    boolean names(Member process) {
        return epoch.voters().contains(process)
                || joiners.stream().anyMatch(joiner -> joiner.process().equals(process));
    }

    Roster reset(Epoch next) {
        List<Joiner> disksOnly = joiners.stream()
                .map(joiner -> new Joiner(Voters.dead(joiner.disk().seat()), joiner.disk()))
                .toList();
        return new Roster(revision + 1, next, seats, outgoing, disksOnly, moved);
    }

    Roster beginChange(List<Seat> next, List<Joiner> caughtUp) {
        return new Roster(revision + 1, epoch, next, seats, caughtUp, moved);
    }

    Roster finishChange() {
        List<Seat> stillMoved = moved.stream()
                .filter(seat -> Seat.names(seats).contains(seat.name()))
                .toList();
        return new Roster(revision + 1, epoch, seats, List.of(), joiners, stillMoved);
    }

    Roster move(Seat seat) {
        Stream<Seat> others = moved.stream().filter(other -> !other.name().equals(seat.name()));
        return new Roster(
                revision + 1,
                epoch,
                seats,
                outgoing,
                joiners,
                Stream.concat(others, Stream.of(seat)).toList());
    }

    void write(ByteSink out) {
        epoch.write(out.writeVarLong(revision));
        out.writeList(seats, Seat::write).writeList(outgoing, Seat::write);
        out.writeList(joiners, Joiner::write).writeList(moved, Seat::write);
    }

    static Roster read(ByteSource in) {
        return new Roster(
                in.readVarLong(),
                Epoch.read(in),
                in.readList(Seat::read),
                in.readList(Seat::read),
                in.readList(Joiner::read),
                in.readList(Seat::read));
    }
}
