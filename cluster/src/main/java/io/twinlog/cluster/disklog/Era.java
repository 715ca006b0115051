package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.Peers;
import io.twinlog.protocol.Generations;

/**
 * A history that goes on from old disks, on the operator's word, begins an <em>era</em>. The history that it replaces may
 * have used any later term, epoch or revision, so all of them jump to the era's number, which comes from the wall clocks.
 * An epoch keeps its {@linkplain Generations generation}. The number is the upper part of the disk log's term. So Raft stores and spreads it, and whoever leads knows it.
 */
public final class Era {
    /** Of the reset that begins one. */
    public static final String CAUSE = "the disks went on from what may be old copies";

    private static final long TERMS = 1_000_000;
    private static final long LOWEST = 1_000_000;
    /** The year 2096. A clock that says more would leave no room for terms. */
    private static final long HIGHEST_CLOCK = 4_000_000_000_000L;
    /** Makes room for what the lost history counted, if the clocks are of no use, and for terms that overflow. */
    private static final long STRIDE = 1000;

    private Era() {}

    /** Zero in a cluster whose history has never gone back. */
    public static long of(long term) {
        return term < LOWEST * TERMS ? 0 : term / TERMS;
    }

    /** The term as an operator sees it. */
    public static long termWithin(long term) {
        return term - of(term) * TERMS;
    }

    /** The first term of an era above all that is known. */
    static long firstTermAfter(long term, long epoch, long number) {
        long aboveKnown = Math.max(of(term), Generations.countOf(epoch)) + STRIDE;
        return Math.max(aboveKnown, Math.max(number, LOWEST)) * TERMS;
    }

    /** Why no era can be given a number now; empty if one can. */
    public static String obstacle(Peers peers) {
        return peers.clocksAgree() || peers.epochAbove() != 0
                ? ""
                : "the next epoch comes from the wall clocks, and no majority of the seats has clocks within "
                        + Peers.MOST_SKEW.toSeconds()
                        + " s of each other. Set them, or give --epoch-above with the highest epoch that any client has seen";
    }

    /** The time by most clocks, unless a machine in reach or the operator has known a later epoch. */
    static long nextNumber(Peers peers, FlushCounter flushCounter) {
        long known = peers.heard().stream()
                .mapToLong(peer -> peer.report().vouching().forgottenEpoch())
                .reduce(Generations.max(flushCounter.highestEpoch(), peers.epochAbove()), Generations::max);
        return Math.max(Math.min(peers.wallMillis(), HIGHEST_CLOCK), Generations.countOf(known) + STRIDE);
    }

    /** Whether the epoch is from before the term's era, and so must end before anything else happens. */
    public static boolean outranks(long term, long epoch) {
        return of(term) > Generations.countOf(epoch);
    }

    /** The lowest number for the first epoch, configuration and schema of the term's era. */
    public static long firstNumber(long term) {
        return of(term) + STRIDE;
    }
}
