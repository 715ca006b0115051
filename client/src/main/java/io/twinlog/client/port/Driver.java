package io.twinlog.client.port;

/** One client's clock, network and event thread. Tasks and link events run on that thread, one at a time. */
public interface Driver {
    /** Monotonic. Any thread may call it. */
    long nanoTime();

    /** A reading of {@link #nanoTime} that may be a few dozen tasks old. Only the event thread may call it. */
    default long recentNanoTime() {
        return nanoTime();
    }

    /** Microseconds since 1970, read once, to start the clock for the ages of transactions. Any thread may call it. */
    long wallMicros();

    /** Any thread may call it. */
    long randomLong();

    /** Runs the task on the event thread, in order, and never before returning. Any thread may call it. */
    void execute(Runnable task);

    /** Like {@link #execute}, but while answers are on their way the task may wait for the next, or for a millisecond. */
    default void executeSoon(Runnable task) {
        execute(task);
    }

    /** Ends that wait, since the calling thread is about to block for an answer. */
    default void hurry() {}

    /** Runs the task on the event thread after the delay. Only the event thread may call it. */
    void schedule(long delayNanos, Runnable task);

    /** Like {@link #schedule}, but the task runs on time even if the event thread ends first. */
    default void scheduleBeyondClose(long delayNanos, Runnable task) {
        schedule(delayNanos, task);
    }

    /** Runs an application's listener where it may block, and never before returning. Any thread may call it. */
    void offload(Runnable task);

    /** Takes an error that has ended only one listener's or callback's work. Any thread may call it. */
    default void report(Throwable error) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
    }

    /** Starts to connect, and tells the listener nothing before returning. Only the event thread may call it. */
    Link connect(String address, Link.Listener listener);

    /** Whether the client may keep a second connection, to the likely successor of the lock manager. */
    default boolean allowsStandby() {
        return true;
    }

    default boolean hasDetourThrough(String address) {
        return false;
    }

    /** Like {@link #connect}, but the node at that address passes the connection on to the lock manager. */
    default Link detour(String address, Link.Listener listener) {
        throw new UnsupportedOperationException("this driver has no detours");
    }

    /** Whether the calling thread may wait for an answer. An event thread may not. */
    boolean mayBlock();

    /** The client has closed its links. Tasks that come later must still run. */
    void release();
}
