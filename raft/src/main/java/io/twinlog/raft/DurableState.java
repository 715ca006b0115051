package io.twinlog.raft;

import java.util.List;
import java.util.function.BiConsumer;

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

    /** Reads a range of the log, from the archive if need be, in one or more pieces. It stops at an entry that is gone. */
    void read(long after, long through, int pieceBytes, BiConsumer<Position, List<Entry>> reader) {
        if (after >= through) {
            return;
        }
        if (after >= log.baseIndex()) {
            reader.accept(log.positionAt(after), log.entriesAfter(after, through, Long.MAX_VALUE));
        } else if (after >= storage.archiveStart().index()) {
            storage.readArchive(after, pieceBytes, archived -> {
                List<Entry> entries = archived.entries().stream()
                        .filter(entry -> entry.index() <= through)
                        .toList();
                if (!entries.isEmpty()) {
                    reader.accept(archived.previous(), entries);
                    read(entries.getLast().index(), through, pieceBytes, reader);
                }
            });
        }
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
