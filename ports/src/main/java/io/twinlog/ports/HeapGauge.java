package io.twinlog.ports;

/** What the Java heap really holds, as against what has been counted. Safe on any thread. */
public interface HeapGauge {
    /** For a node whose behaviour must not depend on the heap of its process. */
    HeapGauge NONE = new HeapGauge() {
        @Override
        public long allocatedBytes() {
            return 0;
        }

        @Override
        public boolean isNearlyFull() {
            return false;
        }
    };

    /** All that this thread has ever allocated, with its garbage. It is cheap to read. */
    long allocatedBytes();

    /** Whether a collection leaves no room for one more large run. Finding that out may take a collection. */
    boolean isNearlyFull();

    /** Whether it would not be nearly full with so much more in it. That may take a collection too. */
    default boolean hasRoomFor(long bytes) {
        return !isNearlyFull();
    }

    /** Whether so much more would at least leave it room to go on. This is for what must be read before it can be refused. */
    default boolean canHold(long bytes) {
        return true;
    }
}
