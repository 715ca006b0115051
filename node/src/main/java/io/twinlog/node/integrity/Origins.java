package io.twinlog.node.integrity;

import io.twinlog.cluster.Logs;
import io.twinlog.cluster.Provenance;
import io.twinlog.cluster.Seat;
import io.twinlog.ports.Lane;
import io.twinlog.ports.Store;
import io.twinlog.protocol.Storage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Whose witness this node's tables are in a {@link ChecksumVote}. A copy of the disk tables stands for its source until a full
 * comparison finds all seats the same. A copy of the memory tables works its checksum out from the rows that it got, so it
 * is enough that a majority of the seats, without itself, has that checksum too.
 */
final class Origins {
    private static final Provenance UNREAD = new Provenance(ChecksumVote.UNKNOWN_ORIGIN, false);

    private final Logs logs;
    private final Store tables;
    private final Checksums checksums;

    /** The addresses of the seats that have agreed with the copy of the memory tables. */
    private final Set<String> agreeing = new HashSet<>();

    private Provenance disk = UNREAD;
    private long loads;
    private boolean memoryCopied;
    private long askAt = Long.MIN_VALUE;

    Origins(Logs logs, Store tables, Checksums checksums) {
        this.logs = logs;
        this.tables = tables;
        this.checksums = checksums;
    }

    String of(Storage storage) {
        if (storage == Storage.DISK) {
            return disk.isMixed() ? ChecksumVote.UNKNOWN_ORIGIN : disk.origin();
        }
        return memoryCopied ? ChecksumVote.UNKNOWN_ORIGIN : logs.name();
    }

    boolean isDiskSuspect() {
        return disk.suspect();
    }

    void readDisk(Runnable done) {
        long load = ++loads;
        disk = UNREAD;
        Provenance.read(tables, read -> {
            if (load == loads) {
                disk = read;
                done.run();
            }
        });
    }

    void setMemoryCopied(boolean copied) {
        memoryCopied = copied;
        agreeing.clear();
    }

    /** @param clean whether all seats were the same */
    void onMemoryCompared(boolean clean) {
        memoryCopied &= !clean;
    }

    void onDiskCompared(boolean clean) {
        if (disk.suspect()) {
            disk = new Provenance(disk.origin(), false);
            tables.write(Provenance.clearSuspect(), true, () -> {});
        }
        if (clean && !disk.equals(UNREAD) && !disk.origin().equals(logs.name())) {
            disk = new Provenance(logs.name(), false);
            tables.write(Provenance.setOrigin(logs.name()), true, () -> {});
        }
    }

    /** Asks the other seats for their checksums, while this seat's memory tables are only a copy. */
    void seekAgreement(long now) {
        ChecksumSample own = checksums.latestAtMark();
        if (own == null || now < askAt || !ChecksumVote.UNKNOWN_ORIGIN.equals(of(Storage.MEMORY))) {
            return;
        }
        askAt = now + MarkWriter.BUSY_PERIOD_NANOS;
        for (Seat seat : logs.seats()) {
            if (!seat.name().equals(logs.name()) && !agreeing.contains(seat.address())) {
                logs.send(seat.address(), Lane.CONTROL, new ChecksumMessage.Question(own).encode());
            }
        }
    }

    void onAnswer(String from, ChecksumSample theirs) {
        if (memoryCopied && theirs.storage() == Storage.MEMORY && theirs.equals(checksums.atPlaceOf(theirs))) {
            List<String> seats = logs.seatAddresses();
            agreeing.add(from);
            agreeing.retainAll(seats);
            memoryCopied = agreeing.size() <= seats.size() / 2;
        }
    }
}
