package io.twinlog.client.internal;

import io.twinlog.client.port.Driver;

/** The client's clock, which starts at zero, and every interval that it goes by, in nanoseconds. */
public final class Timing {
    public static final long MS = 1_000_000;
    static final long NEVER = Long.MAX_VALUE;

    static final long TICK_SEARCHING = 10 * MS;
    static final long TICK_READING = 10 * MS;
    static final long TICK_BUSY = 25 * MS;
    static final long TICK_IDLE = 250 * MS;

    static final long CONFIRM = 250 * MS;
    /** Once the lock manager has forgotten the names for a lost answer, the other nodes are asked for so long. */
    public static final long LATE_NAMES = 1000 * MS;

    static final long PING_WHEN_WAITING = 50 * MS;
    static final long PING_WHEN_WATCHING = 250 * MS;
    static final long PING_ALWAYS = 1000 * MS;
    /** A ping unanswered this long makes the client look elsewhere, which harms nothing if the node was only slow. */
    static final long SUSPECT = 100 * MS;
    /** TCP backs off for a long time after a cut, so a new connection recovers sooner than an old one. */
    static final long GIVE_UP = 3000 * MS;

    /** A node closes a connection that has not got as far as its hello by then. */
    static final long GIVE_UP_HANDSHAKE = 10_000 * MS;

    static final long RECONNECT = 100 * MS;
    static final long LONGEST_RECONNECT = 1000 * MS;
    static final long WIDEN_SEARCH = 50 * MS;
    static final long LEAST_ATTACH_GAP = 5 * MS;
    /** After this long without a lock manager, the search slows down. */
    static final long EAGER_SEARCH = 3000 * MS;

    /** Longer than a failover takes, so that a lock manager which others still name is alive, and only out of reach. */
    static final long DETOUR = 400 * MS;

    /** How often a client that has taken a detour tries the direct way again. */
    static final long TRY_DIRECT = 2000 * MS;

    /** How long most seats may belong to another cluster, with no lock manager, before the client gives up on its own. */
    static final long SUPPLANTED = 20_000 * MS;

    /** A client that lives for less than half of this never opens a standby connection. */
    static final long FIRST_STANDBY_REVIEW = 2000 * MS;

    static final long LONGEST_STANDBY_REVIEW = 30_000 * MS;
    static final long PING_STANDBY = 5000 * MS;

    static final long CLOSE_UNUSED = 10_000 * MS;
    /** A watch whose node has said nothing for this long, not even to a ping, is no longer taken to be following. */
    static final long WATCH_SILENCE = 1500 * MS;

    static final long AVOID_READER = 500 * MS;
    static final long FAR_BEHIND = 1000 * MS;
    /** How long a node may hold a read before the lock manager gets it. */
    static final long READ_PATIENCE = 500 * MS;

    private static final long FIRST_BACKOFF = 2 * MS;
    private static final int BACKOFF_DOUBLINGS = 7;

    private static final long DELAY_PER_CLIENT = MS / 5;
    private static final long LONGEST_CROWD_DELAY = 1500 * MS;

    private final Driver driver;
    private final long origin;
    private final Suspensions suspensions;
    private long crowdDelay;

    Timing(Driver driver) {
        this.driver = driver;
        this.origin = driver.nanoTime();
        this.suspensions = new Suspensions(driver);
    }

    public long now() {
        return driver.nanoTime() - origin;
    }

    /**
     * A clock for how long something may be trusted. It also counts the time for which the machine was suspended, and any
     * forward jump of the wall clock. It never goes back.
     */
    public long wary() {
        return suspensions.totalNanos() + now();
    }

    /** When, by {@link #now}, this client found that the machine had been suspended, or else its start. */
    long wokeAt() {
        return suspensions.lastNoticedAt() - origin;
    }

    /** A cheaper reading for the event thread, which may be a little behind. */
    long recent() {
        return driver.recentNanoTime() - origin;
    }

    public long longestBackoff() {
        return backoff(BACKOFF_DOUBLINGS);
    }

    /** A random wait that doubles with each retry, up to about a quarter of a second. */
    public long backoff(int retries) {
        return jitter(FIRST_BACKOFF << Math.min(retries, BACKOFF_DOUBLINGS));
    }

    void onClientCount(int clients) {
        crowdDelay = Math.min(clients * DELAY_PER_CLIENT, LONGEST_CROWD_DELAY);
    }

    /**
     * About how long a small node needs to take in all of the lock manager's clients, or zero if those are few. After a failure
     * they all act at once, so each stretches its pauses by parts of this. Only the event thread may ask.
     */
    long crowdDelay() {
        return crowdDelay;
    }

    /** Between half of the wait and all of it. */
    long jitter(long wait) {
        long half = wait / 2;
        return half == 0 ? 0 : half + Math.floorMod(driver.randomLong(), half);
    }
}
