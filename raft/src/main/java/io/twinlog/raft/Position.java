package io.twinlog.raft;

/** Names one log entry. The natural order is Raft's "more up to date". */
public record Position(long index, long term) implements Comparable<Position> {
    public static final Position START = new Position(0, 0);

    @Override
    public int compareTo(Position other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
