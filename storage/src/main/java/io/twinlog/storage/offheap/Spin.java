package io.twinlog.storage.offheap;

/** A pause in a loop that waits for another thread to finish a change of a few microseconds. */
public final class Spin {
    private static final int TURNS_BEFORE_YIELDING = 100;

    private Spin() {}

    /** After many turns the other thread has probably lost its core, so this one offers its own. */
    @SuppressWarnings("ThreadPriorityCheck") // Only speed depends on the scheduler here.
    public static void pause(int turns) {
        if (turns < TURNS_BEFORE_YIELDING) {
            Thread.onSpinWait();
        } else {
            Thread.yield();
        }
    }
}
