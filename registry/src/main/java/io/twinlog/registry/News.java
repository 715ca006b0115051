package io.twinlog.registry;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/** The calls to a registry's listeners, in order. Waking their thread costs more than an admission, so a batch wakes it once. */
final class News {
    private final Executor listeners;
    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
    private volatile boolean gathering;

    News(Executor listeners) {
        this.listeners = listeners;
    }

    /** From any thread. */
    void tell(Runnable call) {
        waiting.add(call);
        if (!gathering) {
            listeners.execute(this::passOn);
        }
    }

    /** Holds back what is told until the work is done. The work must not block. */
    void gather(Runnable work) {
        gathering = true;
        try {
            work.run();
        } finally {
            gathering = false;
            if (!waiting.isEmpty()) {
                listeners.execute(this::passOn);
            }
        }
    }

    /** Each call is a task of its own, so that one which throws costs no other its turn. */
    private void passOn() {
        for (Runnable call = waiting.poll(); call != null; call = waiting.poll()) {
            listeners.execute(call);
        }
    }
}
