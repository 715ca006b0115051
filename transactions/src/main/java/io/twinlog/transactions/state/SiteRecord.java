package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Generations;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster knows of its place in a pair of sites: the one row of {@link TableRef#SITE}. See journal/standby.md.
 *
 * @param siteId the cluster that wrote it. A backup carries the row into another, which must pass over it
 * @param serial rises with each write, so that a link can write on condition that no other has
 * @param epoch the phase holds from this epoch on, and the cluster resets to reach it
 * @param sharedId what both sites tell clients as their cluster's ID
 * @param otherId the other site, or zero
 * @param otherEpoch one that the other site had as a standby, or zero
 * @param progress how much it has of the other site's commits. A primary keeps what it had when it took over
 * @param problem why it cannot follow, or empty
 */
public record SiteRecord(
        long siteId,
        long serial,
        Phase phase,
        long epoch,
        long sharedId,
        long otherId,
        long otherEpoch,
        SiteProgress progress,
        Branch branch,
        RevocationWait revocations,
        String problem,
        SiteMarks marks) {
    public static final String AWAITS_OTHER =
            "this primary has been reset, and waits for the link to find that the other site has not taken over."
                    + " If that site is stopped, or is still the standby, run here: twinlog standby promote --force";

    public static final String AWAITS_STANDBY =
            "this site has been forced back, and waits for the link to tell the other site, whose promotion would not outrank it."
                    + " If that site is lost, give it up here with: twinlog standby forget";

    /** The ordinals are stored. */
    public enum Phase {
        PRIMARY,
        /** A former primary, with its own tables. */
        FENCED,
        /** A standby that has yet to get the schema. */
        EMPTY,
        /** Its rows are of no one moment yet. */
        COPYING,
        FOLLOWING;

        public boolean isWhole() {
            return this != EMPTY && this != COPYING;
        }

        public boolean hasOwnTables() {
            return this == PRIMARY || this == FENCED;
        }
    }

    public static byte[] key() {
        return new byte[] {0};
    }

    /** The record that counts for a cluster in an epoch, given the stored one. */
    public static SiteRecord inEffect(@Nullable SiteRecord stored, long siteId, long epoch) {
        SiteRecord own = stored != null && stored.siteId == siteId
                ? stored
                : new SiteRecord(
                        siteId,
                        0,
                        Phase.PRIMARY,
                        0,
                        siteId,
                        0,
                        0,
                        SiteProgress.NONE,
                        Branch.NONE,
                        RevocationWait.NONE,
                        "",
                        SiteMarks.NONE);
        // Disks that went back may have lost the record of their fence.
        return own.phase == Phase.PRIMARY && Generations.isStandby(epoch) && own.epoch <= epoch
                ? own.turning(Phase.FENCED, own.epoch, SiteProgress.NONE)
                : own;
    }

    /** The next record, which has this phase from that epoch on. */
    public SiteRecord turning(Phase next, long fromEpoch, SiteProgress kept) {
        boolean takesOver = phase == Phase.FOLLOWING && next == Phase.PRIMARY;
        Branch latest = takesOver ? new Branch(otherId, progress.position(), fromEpoch) : branch;
        return new SiteRecord(
                siteId,
                serial + 1,
                next,
                fromEpoch,
                sharedId,
                otherId,
                otherEpoch,
                kept,
                latest,
                revocations,
                "",
                marks);
    }

    public SiteRecord withProblem(String why) {
        return new SiteRecord(
                siteId,
                serial + 1,
                phase,
                epoch,
                sharedId,
                otherId,
                otherEpoch,
                progress,
                branch,
                revocations,
                why,
                marks);
    }

    public SiteRecord with(RevocationWait wait) {
        return wait.equals(revocations)
                ? this
                : new SiteRecord(
                        siteId,
                        serial + 1,
                        phase,
                        epoch,
                        sharedId,
                        otherId,
                        otherEpoch,
                        progress,
                        branch,
                        wait,
                        problem,
                        marks);
    }

    /** It keeps its serial. */
    public SiteRecord with(SiteMarks next) {
        return new SiteRecord(
                siteId,
                serial,
                phase,
                epoch,
                sharedId,
                otherId,
                otherEpoch,
                progress,
                branch,
                revocations,
                problem,
                next);
    }

    /** The next record of a primary which knows that the other site had not taken over when this epoch began. */
    public SiteRecord confirmedIn(long present) {
        return marks.confirmedEpoch() == present ? this : withProblem("").with(marks.confirmedIn(present));
    }

    /** Whether it is a primary that has been reset, and so may have been stopped and replaced. It serves only stale reads then. */
    public boolean awaitsOtherIn(long present) {
        return phase == Phase.PRIMARY
                && otherId != 0
                && marks.confirmedEpoch() != 0
                && marks.confirmedEpoch() < present;
    }

    /** Whether it has yet to serve in its generation, which the other site may not have heard of. */
    public boolean wasForcedBackUnheard() {
        return marks.confirmedEpoch() != 0 && marks.confirmedEpoch() < epoch;
    }

    /** What a primary {@linkplain #awaitsOtherIn waits} for, or empty. */
    public String waitIn(long present) {
        return !awaitsOtherIn(present) ? "" : wasForcedBackUnheard() ? AWAITS_STANDBY : AWAITS_OTHER;
    }

    /** Whether the cluster has ever been one of two sites. */
    public boolean wasEverPaired() {
        return otherId != 0 || otherEpoch != 0 || branch.otherId() != 0;
    }

    /** It keeps the other's epoch, to stay above it, and its progress, by which watches resume. */
    public SiteRecord unpaired() {
        return new SiteRecord(
                siteId, serial + 1, phase, epoch, sharedId, 0, otherEpoch, progress, branch, revocations, "", marks);
    }

    /** It keeps no progress in the commits of a third site. */
    public SiteRecord pairedWith(long other, long itsEpoch, long shared) {
        SiteProgress kept = other == otherId ? progress : SiteProgress.NONE;
        return new SiteRecord(
                siteId, serial + 1, phase, epoch, shared, other, itsEpoch, kept, branch, revocations, "", marks);
    }

    public byte[] encode() {
        ByteSink out = new ByteSink().writeLong(siteId).writeVarLong(serial).writeByte(phase.ordinal());
        out.writeVarLong(epoch).writeLong(sharedId).writeLong(otherId).writeVarLong(otherEpoch);
        revocations.write(branch.write(progress.write(out))).writeString(problem);
        return marks.write(out).toByteArray();
    }

    /** Those that an entry of the disk log stores, or a row of the outbox. */
    public static List<SiteRecord> writtenBy(byte[] command) {
        List<SiteRecord> records = new ArrayList<>();
        for (DiskCommand.Commit commit : DiskCommand.decode(command).commits()) {
            for (Writes writes = new Writes(new ByteSource(commit.writes())); writes.next(); ) {
                if (writes.tableId() == TableRef.SITE.id()) {
                    records.add(decode(Objects.requireNonNull(writes.value())));
                }
            }
        }
        return records;
    }

    public static SiteRecord decode(byte[] encoded) {
        ByteSource in = new ByteSource(encoded);
        return new SiteRecord(
                in.readLong(),
                in.readVarLong(),
                in.readEnum(Phase.values()),
                in.readVarLong(),
                in.readLong(),
                in.readLong(),
                in.readVarLong(),
                SiteProgress.read(in),
                Branch.read(in),
                RevocationWait.read(in),
                in.readString(),
                SiteMarks.read(in));
    }
}
