package io.twinlog.raft;

/**
 * One participant of a group.
 *
 * @param seat where to find it; a seat holds many members over time, one after another
 * @param id never reused: it lives exactly as long as the storage that remembers the member's votes and entries
 */
public record Member(String seat, long id) implements Comparable<Member> {
    @Override
    public int compareTo(Member other) {
        int bySeat = seat.compareTo(other.seat);
        return bySeat != 0 ? bySeat : Long.compare(id, other.id);
    }

    @Override
    public String toString() {
        return seat + "/" + Long.toHexString(id >>> 40);
    }
}
