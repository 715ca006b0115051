package io.twinlog.bench.claim;

import io.twinlog.bench.load.Findings;
import io.twinlog.protocol.Outcome;
import io.twinlog.protocol.Version;
import java.util.BitSet;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Checks that each device's claims form one chain, each naming the one before it. It links them by those names, so it
 * also works for a store with no versions. Where there are versions, they must follow the chain and real time.
 */
final class Chains {
    static final long NOBODY = 0;

    private static final int OWNER = 0;
    private static final int EPOCH = 1;
    private static final int POSITION = 2;
    private static final int LONGS = 3;

    private final int lanes;
    private final long[] ends;
    private final Findings wrong;

    /** Claims that were answered before the one that they displaced, by its number. */
    private final Long2ObjectHashMap<Claim> early = new Long2ObjectHashMap<>();

    /** Devices on which a claim may have taken effect unseen. */
    private final BitSet doubtful = new BitSet();

    private Version newestAnswered = Version.ZERO;

    Chains(int devices, int lanes, Findings wrong) {
        this.lanes = lanes;
        this.wrong = wrong;
        ends = new long[Math.ceilDiv(devices, lanes) * LONGS];
    }

    void sent(Claim claim) {
        claim.floor = newestAnswered;
    }

    void failed(Claim claim, Outcome outcome) {
        if (outcome != Outcome.NOT_APPLIED) {
            doubtful.set(claim.device);
        }
    }

    void answered(Claim claim) {
        requireAfter(claim, claim.floor, "was answered before it was sent");
        if (claim.version.compareTo(newestAnswered) > 0) {
            newestAnswered = claim.version;
        }
        if (isDoubtful(claim.device)) {
            return;
        }
        int at = claim.device / lanes * LONGS;
        boolean sameEpoch = ends[at + EPOCH] == claim.version.epoch();
        if (claim.version.epoch() < ends[at + EPOCH]) {
            return;
        }
        if (claim.previous == (sameEpoch ? ends[at + OWNER] : NOBODY)) {
            link(claim, at);
        } else if (claim.previous <= NOBODY) {
            wrong.add(claim + " displaced " + (claim.previous == NOBODY ? "nobody" : "a record that was never written")
                    + ", though claim " + ends[at + OWNER] + " was there");
        } else if (early.put(claim.previous, claim) != null) {
            wrong.add(claim + " is the second to displace claim " + claim.previous);
        }
    }

    private void link(Claim first, int at) {
        for (Claim claim = first; claim != null; claim = early.remove(claim.number)) {
            requireAfter(
                    claim, new Version(ends[at + EPOCH], ends[at + POSITION]), "is that of the claim it displaced");
            if (claim.previous != NOBODY && claim.version.epoch() != ends[at + EPOCH]) {
                wrong.add(claim + " displaced a row of epoch " + ends[at + EPOCH]);
            }
            ends[at + OWNER] = claim.number;
            ends[at + EPOCH] = claim.version.epoch();
            ends[at + POSITION] = claim.version.position();
        }
    }

    private void requireAfter(Claim claim, Version earlier, String because) {
        if (claim.version.position() != Claim.NO_POSITION && claim.version.compareTo(earlier) <= 0) {
            wrong.add(claim + " is not after " + earlier + ", which " + because);
        }
    }

    /** With no claim open, any that is still unlinked named an owner who was not the one before it. */
    void finish() {
        for (Claim claim : early.values()) {
            boolean overtakenByReset = claim.version.epoch() < ends[claim.device / lanes * LONGS + EPOCH];
            if (!isDoubtful(claim.device) && !overtakenByReset) {
                wrong.add(claim + " displaced claim " + claim.previous + ", which was not the owner");
            }
        }
        early.clear();
    }

    long prefetch(int device) {
        return ends[device / lanes * LONGS + EPOCH];
    }

    boolean isDoubtful(int device) {
        return doubtful.get(device);
    }

    long owner(int device, long epoch) {
        int at = device / lanes * LONGS;
        return ends[at + EPOCH] == epoch ? ends[at + OWNER] : NOBODY;
    }
}
