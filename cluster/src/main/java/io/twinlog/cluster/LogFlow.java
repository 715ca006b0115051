package io.twinlog.cluster;

/** What the links ask of whoever proposes to a log. */
public interface LogFlow {
    /** How much more may be proposed without queuing for the links. It may be negative. */
    long roomBytes();

    /** How much may be uncommitted in all. */
    long windowBytes();

    /** Whether a commit is taking long, or lately did with little on its way. For the memory log, that is the links' doing. */
    boolean isClogged();

    /** Until this time there is no room, whatever commits. */
    long resumesAt();

    /** Says that calls of the entry that was just proposed have stood in a queue. */
    void noteBacklog();

    /**
     * An entry that has reached this size should be proposed at once.
     *
     * @param beatNanos how far apart the proposer would like its entries to be
     */
    int entryBytes(long beatNanos);

    /** The earliest time at which to propose a smaller one; {@code Long.MAX_VALUE} until another has committed. */
    long nextSmallEntryAt();

    /** Says how many answers wait for the entry that is being proposed. */
    void noteAnswers(int answers);
}
