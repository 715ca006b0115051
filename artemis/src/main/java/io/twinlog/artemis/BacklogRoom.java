package io.twinlog.artemis;

import java.util.concurrent.atomic.AtomicLong;

/** The memory and the disk that one broker's connections share for what they send before their CONNACK. */
final class BacklogRoom {
    static final long MEMORY_BYTES = 32 << 20;
    private static final long FILE_BYTES = 512 << 20;
    private static final long MOST_FILE_BYTES = 2L << 30;
    static final int TURNS = 8;

    final AtomicLong inMemory = new AtomicLong();
    final AtomicLong inFiles = new AtomicLong();

    /** A few read on when the files are full, or each could hold a part of its backlog and wait for the others. */
    final Intake readers = new Intake(System::nanoTime, TURNS);

    /** Each that hands a file to Artemis has a whole packet in memory. */
    final Intake replays = new Intake(System::nanoTime, TURNS);

    final long memoryBytes;
    final long fileBytes;
    final long mostFileBytes;

    BacklogRoom() {
        this(MEMORY_BYTES, FILE_BYTES, MOST_FILE_BYTES);
    }

    /**
     * @param memoryBytes past this, backlogs go to files
     * @param fileBytes past this, sockets are read in turns
     * @param mostFileBytes past this, clients are refused. With epoll, Netty reads a closed socket whether or not it has a turn
     */
    BacklogRoom(long memoryBytes, long fileBytes, long mostFileBytes) {
        this.memoryBytes = memoryBytes;
        this.fileBytes = fileBytes;
        this.mostFileBytes = mostFileBytes;
    }
}
