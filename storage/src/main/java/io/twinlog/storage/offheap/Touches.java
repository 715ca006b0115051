package io.twinlog.storage.offheap;

import java.lang.invoke.VarHandle;

/**
 * For loads whose only purpose is to fill the processor's cache. Many of them in a loop that does little else wait for
 * memory together, where later, one at a time, each would wait alone.
 */
public final class Touches {
    private Touches() {}

    /** Takes the sum of what was loaded, so that the compiler cannot remove the loads. */
    public static void keep(int sum) {
        if (sum == Integer.MIN_VALUE) {
            VarHandle.acquireFence();
        }
    }
}
