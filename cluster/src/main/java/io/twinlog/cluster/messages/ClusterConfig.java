package io.twinlog.cluster.messages;

import io.twinlog.cluster.Seat;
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
public record ClusterConfig(
        long revision, Epoch epoch, List<Seat> seats, List<Seat> outgoing, List<Joiner> joiners, List<Seat> moved) {
    public record Joiner(Member process, Member disk) {
        void write(ByteSink out) {
            RaftCodec.write(process, out);
            RaftCodec.write(disk, out);
        }

        static Joiner read(ByteSource in) {
            return new Joiner(RaftCodec.readMember(in), RaftCodec.readMember(in));
        }
    }

    public static ClusterConfig first(List<Seat> seats) {
        return new ClusterConfig(0, Epoch.NONE, seats, List.of(), List.of(), List.of());
    }

    public boolean changing() {
        return !outgoing.isEmpty();
    }

    /** The sets of seats that must each have a majority. */
    List<List<String>> seatSets() {
        return changing() ? List.of(Seat.names(seats), Seat.names(outgoing)) : List.of(Seat.names(seats));
    }

    public List<String> allSeats() {
        return changing()
                ? seatSets().stream().flatMap(List::stream).distinct().sorted().toList()
                : Seat.names(seats);
    }

    public boolean hasMajority(Predicate<String> counts) {
        return seatSets().stream().allMatch(set -> set.stream().filter(counts).count() > set.size() / 2);
    }

    /** Whether this process is up in the epoch by the configuration's word alone, even before it has heard so. */
    public boolean names(Member process) {
        return epoch.voters().contains(process)
                || joiners.stream().anyMatch(joiner -> joiner.process().equals(process));
    }

    public ClusterConfig reset(Epoch next) {
        List<Joiner> disksOnly = joiners.stream()
                .map(joiner -> new Joiner(dead(joiner.disk().seat()), joiner.disk()))
                .toList();
        return new ClusterConfig(revision + 1, next, seats, outgoing, disksOnly, moved);
    }

    public ClusterConfig atRevision(long raised) {
        return new ClusterConfig(raised, epoch, seats, outgoing, joiners, moved);
    }

    public ClusterConfig beginChange(List<Seat> next, List<Joiner> caughtUp) {
        return new ClusterConfig(revision + 1, epoch, next, seats, caughtUp, moved);
    }

    public ClusterConfig finishChange() {
        List<Seat> stillMoved = moved.stream()
                .filter(seat -> Seat.names(seats).contains(seat.name()))
                .toList();
        return new ClusterConfig(revision + 1, epoch, seats, List.of(), joiners, stillMoved);
    }

    public ClusterConfig move(Seat seat) {
        Stream<Seat> others = moved.stream().filter(other -> !other.name().equals(seat.name()));
        return new ClusterConfig(
                revision + 1,
                epoch,
                seats,
                outgoing,
                joiners,
                Stream.concat(others, Stream.of(seat)).toList());
    }

    public void write(ByteSink out) {
        epoch.write(out.writeVarLong(revision));
        out.writeList(seats, Seat::write).writeList(outgoing, Seat::write);
        out.writeList(joiners, Joiner::write).writeList(moved, Seat::write);
    }

    public static ClusterConfig read(ByteSource in) {
        return new ClusterConfig(
                in.readVarLong(),
                Epoch.read(in),
                in.readList(Seat::read),
                in.readList(Seat::read),
                in.readList(Joiner::read),
                in.readList(Seat::read));
    }

    /** The voter that nobody is, for a seat whose node is absent. */
    public static Member dead(String seat) {
        return new Member(seat, 0);
    }
}
