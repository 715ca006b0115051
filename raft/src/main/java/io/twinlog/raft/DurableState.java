package io.twinlog.raft;

/** A member's ballot and log, and how much of them has reached the disk. */
final class DurableState {
    final RaftLog log;
    final LogStorage storage;
    private Ballot ballot;
    private Ballot durableBallot;
    private long durableIndex;
    /** Where the disk's log will end, as far as it agrees with ours, once the outstanding write is done. */
    private long writtenIndex;

    private boolean writing;

    DurableState(Ballot ballot, RaftLog log, LogStorage storage) {
        this.ballot = ballot;
        this.durableBallot = ballot;
        this.log = log;
        this.storage = storage;
        this.durableIndex = log.lastIndex();
        this.writtenIndex = log.lastIndex();
    }

    Ballot ballot() {
        return ballot;
    }

    long term() {
        return ballot.term();
    }

    void setBallot(Ballot next) {
        ballot = next;
    }

    long durableTerm() {
        return durableBallot.term();
    }

    boolean ballotDurable() {
        return ballot.equals(durableBallot);
    }

    long durableIndex() {
        return durableIndex;
    }

    void truncateAfter(long index) {
        log.truncateAfter(index);
        durableIndex = Math.min(durableIndex, index);
        writtenIndex = Math.min(writtenIndex, index);
    }

    void restart(Position base, Configuration atBase) {
        log.restart(base, atBase);
        durableIndex = base.index();
        writtenIndex = base.index();
    }

    /** Starts a write of all that is new. What arrives meanwhile shares the next one. */
    void write() {
        if (writing || (writtenIndex == log.lastIndex() && ballotDurable())) {
            return;
        }
        Ballot written = ballot;
        var entries = log.entriesAfter(writtenIndex, log.lastIndex(), Long.MAX_VALUE);
        writtenIndex = log.lastIndex();
        writing = true;
        storage.write(written, entries, () -> {
            writing = false;
            durableBallot = written;
            durableIndex = writtenIndex;
        });
    }
}
