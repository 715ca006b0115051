package io.twinlog.artemis;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a client sends between its CONNECT and its admission: packets while there is memory for them, and then bytes in a file.
 * It is all read before the CONNACK, since a client that has closed answers that with a reset, and drops what it has not yet sent.
 * Its state belongs to the connection's thread.
 */
final class HeldPackets {
    /** Needs no room, so that a client with a few packets never waits for those with many. */
    static final long OWN_BYTES = 4 << 10;

    /** The most that one connection sends ahead. It is more than the two ends of a socket hold. */
    static final long MOST_BYTES = 64 << 20;

    /** A sender's TCP fills its segments while it has more to send, and a full one is larger than this. */
    private static final int SEGMENT_BYTES = 400;

    /** Longer than TCP's shortest wait before it repeats a segment, and a round trip. */
    static final long QUIET_MILLIS = 500;

    static final int MOST_WAITS = 10;

    /** Netty reads up to a mebibyte in one poll. */
    private static final int MOST_POLLS = 32;

    private static final long BYTES_OF_OBJECTS = 256;

    /** A CONNECT's length leaves out its fixed header. */
    private static final int LONGEST_HEADER_BYTES = 5;

    private final Channel channel;
    private final BacklogRoom room;
    private final PacketDecoder decoder;
    private final Queue<MqttMessage> packets = new ArrayDeque<>(2);

    private @Nullable Overflow overflow;
    private long inMemory;
    /** Counts from the CONNECT, and again from the start of the replay. */
    private long sentAhead;

    private long sinceLastLook;
    private boolean holds;
    private boolean isAccepted;
    private boolean paused;
    private boolean wasPaused;
    private boolean discarded;

    /** The part that had no room in memory. */
    private final class Overflow {
        final BacklogFile file;
        final Intake.Ticket reading = room.readers.newTicket();
        final Intake.Ticket replay = room.replays.newTicket();

        @Nullable
        CompletableFuture<Boolean> turnToRead;

        long bytes;

        Overflow() throws IOException {
            file = new BacklogFile();
        }

        void append(ByteBuf more) throws IOException {
            bytes += more.readableBytes();
            if (room.inFiles.addAndGet(more.readableBytes()) > room.mostFileBytes) {
                throw new IOException("the files of backlogs hold over " + (room.mostFileBytes >> 20) + " MiB");
            }
            file.append(more);
        }

        boolean mayGrow() {
            if (room.inFiles.get() < room.fileBytes) {
                return true;
            } else if (turnToRead == null) {
                turnToRead = reading.await(Intake.Step.SESSION);
                var unused = turnToRead.thenRunAsync(HeldPackets.this::pauseIfFull, channel.eventLoop());
            }
            return turnToRead.isDone();
        }

        void close() {
            file.close();
            room.inFiles.addAndGet(-bytes);
            reading.leave();
            replay.leave();
        }
    }

    HeldPackets(Channel channel, BacklogRoom room, int mostPacketBytes) {
        this.room = room;
        this.channel = channel;
        decoder = new PacketDecoder(channel, mostPacketBytes);
    }

    /** What follows the CONNECT is held. */
    void begin(int connectBytes) {
        holds = true;
        sentAhead -= connectBytes;
        sinceLastLook = sentAhead;
    }

    /** Gives the packets in these bytes to the reader, unless they must wait in the file. */
    void read(ByteBuf bytes, Consumer<MqttMessage> reader) throws IOException {
        int size = bytes.readableBytes();
        boolean fits = overflow == null && (inMemory + size <= OWN_BYTES || room.inMemory.get() < room.memoryBytes);
        if (discarded) {
            bytes.release();
        } else if (fits || !holds) {
            decode(bytes, reader);
            take(size);
        } else {
            try {
                overflow = overflow == null ? new Overflow() : overflow;
                overflow.append(bytes);
            } finally {
                bytes.release();
            }
        }
        sentAhead += size;
        sinceLastLook += size;
        pauseIfFull();
    }

    private void decode(ByteBuf bytes, Consumer<MqttMessage> reader) {
        for (MqttMessage packet : decoder.decode(bytes)) {
            if (discarded) {
                ReferenceCountUtil.release(packet);
            } else {
                reader.accept(packet);
            }
        }
    }

    void add(MqttMessage packet) {
        packets.add(packet);
        take(BYTES_OF_OBJECTS);
    }

    private void take(long bytes) {
        if (holds) {
            inMemory += bytes;
            room.inMemory.addAndGet(bytes);
        }
    }

    boolean isEmpty() {
        return packets.isEmpty() && overflow == null;
    }

    /** A part of a packet counts too. */
    boolean hasSentAhead() {
        return sentAhead > LONGEST_HEADER_BYTES;
    }

    /** The client's user is accepted. Reads all that is on its way, since a close can only come behind that. */
    CompletableFuture<Boolean> catchUp() {
        isAccepted = true;
        pauseIfFull();
        return awaitQuiet(0, QUIET_MILLIS, MOST_WAITS);
    }

    /** Reads all that has arrived. Without epoll, nothing else shows that the client has closed its socket. */
    CompletableFuture<Boolean> poll() {
        return awaitQuiet(0, 0, MOST_POLLS);
    }

    private CompletableFuture<Boolean> awaitQuiet(long millis, long quietMillis, int looksLeft) {
        return after(millis).thenCompose(unused -> {
            boolean moreMayFollow = wasPaused || sinceLastLook >= SEGMENT_BYTES;
            boolean isQuiet = !moreMayFollow && sinceLastLook == 0;
            sinceLastLook = 0;
            wasPaused = paused;
            if (isQuiet || looksLeft == 0 || !channel.isOpen() || (paused && sentAhead >= MOST_BYTES)) {
                return CompletableFuture.completedFuture(true);
            }
            // A wait for room does not count.
            return paused
                    ? awaitQuiet(QUIET_MILLIS, quietMillis, looksLeft)
                    : awaitQuiet(moreMayFollow ? quietMillis : 0, quietMillis, looksLeft - 1);
        });
    }

    /** Netty polls its sockets before it runs a task that was scheduled, but not before one that was only queued. */
    private CompletableFuture<Boolean> after(long millis) {
        CompletableFuture<Boolean> due = new CompletableFuture<>();
        var unused = channel.eventLoop().schedule(() -> due.complete(true), millis, TimeUnit.MILLISECONDS);
        return due;
    }

    /** Whoever has this turn must wait for no other connection. */
    CompletableFuture<Boolean> turnToReplay() {
        return overflow == null ? CompletableFuture.completedFuture(true) : overflow.replay.await(Intake.Step.SESSION);
    }

    /** Gives all that is held to the reader, and the file only as fast as that works. Completes when nothing is held any more. */
    CompletableFuture<Boolean> replay(Consumer<MqttMessage> reader, BooleanSupplier readerIsBusy) {
        while (!packets.isEmpty()) {
            reader.accept(packets.remove());
        }
        // A reset may follow the CONNACK, and Netty would then close the socket with its bytes unread.
        sentAhead = 0;
        if (overflow != null) {
            overflow.turnToRead = CompletableFuture.completedFuture(true);
        }
        pauseIfFull();
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        replayFile(reader, readerIsBusy, done);
        return done;
    }

    private void replayFile(
            Consumer<MqttMessage> reader, BooleanSupplier readerIsBusy, CompletableFuture<Boolean> done) {
        if (overflow == null || !overflow.file.hasNext()) {
            giveRoomBack();
            done.complete(true);
            return;
        }
        try {
            boolean isBusy = readerIsBusy.getAsBoolean();
            if (!isBusy) {
                decode(overflow.file.next(), reader);
            }
            var unused = after(isBusy ? 1 : 0).thenRun(() -> replayFile(reader, readerIsBusy, done));
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            discard();
            done.completeExceptionally(e);
        }
    }

    /** Drops what is held, and all that comes later. */
    void discard() {
        discarded = true;
        packets.forEach(ReferenceCountUtil::release);
        packets.clear();
        decoder.close();
        giveRoomBack();
    }

    private void giveRoomBack() {
        take(-inMemory);
        holds = false;
        if (overflow != null) {
            overflow.close();
            overflow = null;
        }
        pauseIfFull();
    }

    private void pauseIfFull() {
        boolean isFull = holds
                && (isAccepted
                        ? sentAhead >= MOST_BYTES || (overflow != null && !overflow.mayGrow())
                        : sentAhead >= OWN_BYTES);
        if (isFull != paused && channel.isOpen()) {
            paused = isFull;
            wasPaused = true;
            channel.config().setAutoRead(!isFull);
        }
    }
}
