package io.twinlog.bench.wave;

/** What the answers so far imply about one lane's devices: 32 bytes each, side by side, so one cache miss reads all. */
final class Devices {
    static final long NOBODY = 0;
    static final int MOST_TOPICS = 8;

    private static final int OWNER = 0;
    private static final int DISPLACED = 1;
    private static final int USER_AND_GENERATION = 2;
    private static final int FILLER_TENANCY_TOPICS = 3;
    private static final int LONGS = 4;
    private static final int TOPIC_MASK = (1 << MOST_TOPICS) - 1;

    /** With an array's header of 16 bytes, it keeps each device within a cache line. */
    private static final int HEADER_PADDING = 2;

    private final int lanes;
    private final long[] state;

    Devices(int clientIds, int lanes) {
        this.lanes = lanes;
        state = new long[HEADER_PADDING + Math.ceilDiv(clientIds, lanes) * LONGS];
    }

    private int at(int device) {
        return HEADER_PADDING + device / lanes * LONGS;
    }

    /** The last connection that was admitted and not released. Its tenancy may have ended. */
    long owner(int device) {
        return state[at(device) + OWNER];
    }

    /** The owner before that. */
    long displaced(int device) {
        return state[at(device) + DISPLACED];
    }

    int user(int device) {
        return (int) (state[at(device) + USER_AND_GENERATION] >> 32);
    }

    int generation(int device) {
        return (int) state[at(device) + USER_AND_GENERATION];
    }

    int fillerBytes(int device) {
        return (int) (state[at(device) + FILLER_TENANCY_TOPICS] >> 32);
    }

    int tenancy(int device) {
        return (int) state[at(device) + FILLER_TENANCY_TOPICS] >>> MOST_TOPICS;
    }

    /** A bit for each subscription. */
    int topics(int device) {
        return (int) state[at(device) + FILLER_TENANCY_TOPICS] & TOPIC_MASK;
    }

    void admit(int device, long connection, int user, int fillerBytes, int tenancy) {
        release(device);
        int at = at(device);
        state[at + OWNER] = connection;
        state[at + USER_AND_GENERATION] = (long) user << 32 | generation(device);
        state[at + FILLER_TENANCY_TOPICS] = (long) fillerBytes << 32 | (long) tenancy << MOST_TOPICS;
    }

    void release(int device) {
        int at = at(device);
        if (state[at + OWNER] != NOBODY) {
            state[at + DISPLACED] = state[at + OWNER];
            state[at + OWNER] = NOBODY;
        }
    }

    void subscribe(int device, int topic) {
        state[at(device) + FILLER_TENANCY_TOPICS] |= 1L << topic;
    }

    void nextGeneration(int device) {
        state[at(device) + USER_AND_GENERATION]++;
    }
}
