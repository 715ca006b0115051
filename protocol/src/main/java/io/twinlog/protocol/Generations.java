package io.twinlog.protocol;

/**
 * An epoch says what its site is. Epochs are counted in generations: an even one is a primary's, and an odd one a standby's. Only
 * a change of role or an operator's bound leaves a generation, so a later one outranks all that an earlier one can reach. A
 * cluster that never had a standby stays in generation zero. See journal/standby.md.
 */
public final class Generations {
    /** JSON's numbers are exact through this one. */
    public static final long LAST = 899;

    /** Twice what any clock or operator can give an epoch. */
    private static final long EPOCHS = 10_000_000_000_000L;

    private Generations() {}

    public static long of(long epoch) {
        return epoch / EPOCHS;
    }

    /** The part that counts resets, and that eras take from the clocks. It goes on through changes of role. */
    public static long countOf(long epoch) {
        return epoch % EPOCHS;
    }

    /** It is below every epoch of the generation. */
    public static long start(long generation) {
        return generation * EPOCHS;
    }

    public static boolean isStandby(long epoch) {
        return of(epoch) % 2 == 1;
    }

    /** Whether a watch that goes from one version to the other has come to the very start of another site's epoch. */
    public static boolean isSwitch(Version from, Version to) {
        return to.position() == 0 && of(to.epoch()) > of(from.epoch());
    }

    /** The later generation of the two, with the higher count. */
    public static long max(long one, long other) {
        return start(Math.max(of(one), of(other))) + Math.max(countOf(one), countOf(other));
    }

    /** The same, in the role of the first. */
    public static long raise(long epoch, long bound) {
        long raised = max(epoch, bound);
        return isStandby(raised) == isStandby(epoch) ? raised : raised + EPOCHS;
    }

    /**
     * The same for a cluster that has served. A bound from a later generation shows that another site may be the primary, so this one
     * comes out fenced. Otherwise two primaries could share a generation.
     */
    public static long raiseByOperator(long epoch, long bound) {
        long raised = max(epoch, bound);
        return epoch == 0 || of(raised) == of(epoch) ? raise(epoch, bound) : start(of(raised) | 1) + countOf(raised);
    }

    /** The answer to whatever only a primary may do. */
    public static Failure refusal() {
        return ErrorCode.UNAVAILABLE.failure("this site is not the primary, so it serves only stale reads");
    }
}
