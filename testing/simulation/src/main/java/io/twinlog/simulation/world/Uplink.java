package io.twinlog.simulation.world;

/** The link by which one host sends. It is perfect until it is given a condition. */
public final class Uplink {
    /**
     * @param loss the share of messages that have to be sent again, and hold up those behind them on their connection
     * @param burstBytes what passes at once after a quiet spell, as through a token bucket
     */
    public record Condition(long delay, double loss, long bytesPerSecond, long burstBytes) {
        public static final Condition PERFECT = new Condition(0, 0, Long.MAX_VALUE);

        public Condition(long delay, double loss, long bytesPerSecond) {
            this(delay, loss, bytesPerSecond, 0);
        }

        public static Condition delayed(long delay) {
            return new Condition(delay, 0, Long.MAX_VALUE);
        }

        public static Condition lossy(double loss) {
            return new Condition(0, loss, Long.MAX_VALUE);
        }

        public static Condition narrow(long bytesPerSecond) {
            return new Condition(0, 0, bytesPerSecond);
        }
    }

    private static final int PACKET_BYTES = 1500;
    private static final long USUAL_QUEUE = 50 * Time.MILLISECOND;
    private static final long QUICKEST_RESEND = 40 * Time.MILLISECOND;
    private static final long SLOWEST_RESEND = 200 * Time.MILLISECOND;

    private final World world;
    private final Dice dice;
    private Condition condition = Condition.PERFECT;
    private long longestQueue = USUAL_QUEUE;
    private long busyUntil;
    private long carriedBytes;
    private boolean dropsFullPackets;

    Uplink(World world, String name) {
        this.world = world;
        this.dice = world.diceFor(name);
    }

    public void set(Condition newCondition) {
        condition = newCondition;
        busyUntil = 0;
    }

    /** How long a single packet may wait behind others. */
    public void setLongestQueue(long nanos) {
        longestQueue = nanos;
    }

    /** From now on only small messages between nodes pass, as when two ends disagree on the size of a packet. */
    public void dropFullPackets() {
        dropsFullPackets = true;
    }

    boolean passes(long bytes) {
        return bytes < PACKET_BYTES || !dropsFullPackets;
    }

    public long carriedBytes() {
        return carriedBytes;
    }

    /** How long it needs for all that it has been given. A real link would drop what it cannot queue. */
    public long queuedNanos() {
        return Math.max(0, busyUntil - world.now());
    }

    /** Takes a message, and returns how much later it arrives than over a perfect link. All connections share one queue,
     * but a large transfer keeps most of itself in its own socket, so a single packet waits only so long. */
    long carry(long bytes) {
        carriedBytes += bytes;
        long burst = condition.burstBytes() * Time.SECOND / condition.bytesPerSecond();
        busyUntil = Math.max(busyUntil, world.now() - burst) + bytes * Time.SECOND / condition.bytesPerSecond();
        boolean lost = condition.loss() > 0 && dice.chance(condition.loss());
        long wait = Math.max(0, busyUntil - world.now());
        return (bytes > PACKET_BYTES ? wait : Math.min(wait, longestQueue))
                + condition.delay()
                + (lost ? dice.between(QUICKEST_RESEND, SLOWEST_RESEND) : 0);
    }
}
