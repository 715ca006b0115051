package io.twinlog.client.socket;

import java.nio.channels.Selector;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;

/** Wakes an event thread, at the cost of a system call only if it is asleep. */
final class SelectorWakeup {
    /** The thread's states, from the most alert to the least. */
    enum State {
        AWAKE,
        /** Awake, with a task that must not wait for a nap. */
        URGED,
        /** The thread is in a select that will soon end by itself. */
        NAPPING,
        SELECTING,
        PARKED
    }

    private static final State[] STATES = State.values();

    /** The state lies in the middle of an array, so that nothing else shares its cache line. */
    private static final int STATE = 32;

    private final AtomicIntegerArray cells = new AtomicIntegerArray(2 * STATE);
    private final Thread thread;
    private final Selector selector;

    SelectorWakeup(Thread thread, Selector selector) {
        this.thread = thread;
        this.selector = selector;
    }

    /** Makes the thread look at its tasks at once. */
    void ring() {
        if (cells.get(STATE) != State.URGED.ordinal()) {
            switch (STATES[cells.getAndSet(STATE, State.URGED.ordinal())]) {
                case NAPPING, SELECTING -> selector.wakeup();
                case PARKED -> LockSupport.unpark(thread);
                default -> {}
            }
        }
    }

    /** Makes the thread look at its tasks at once, or after its nap. */
    void knock() {
        if (cells.get(STATE) > State.NAPPING.ordinal()) {
            ring();
        }
    }

    /** Like {@link #ring}, for a task that has been knocked for. A thread in a long sleep has then taken it already. */
    void hurry() {
        if (cells.get(STATE) <= State.NAPPING.ordinal()) {
            ring();
        }
    }

    /** Returns false if the bell has rung since {@link #reset}. */
    boolean sleep(State how) {
        return cells.compareAndSet(STATE, State.AWAKE.ordinal(), how.ordinal());
    }

    /** The thread is about to look at its tasks. */
    void reset() {
        cells.set(STATE, State.AWAKE.ordinal());
    }

    /** The thread has woken for a socket. Tasks that its callbacks add need not wake it again. */
    void woke() {
        int state = cells.get(STATE);
        if (state > State.URGED.ordinal()) {
            cells.compareAndSet(STATE, state, State.AWAKE.ordinal());
        }
    }
}
