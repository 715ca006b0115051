package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Connections whose sockets hold a backlog behind the CONNECT. */
class HeldPacketsTest {
    private static final int READ_BYTES = 64 << 10;
    private static final int READS_IN_A_ROUND = 16;

    private final List<Sender> senders = new ArrayList<>();
    private BacklogRoom room = new BacklogRoom();

    @AfterEach
    void allRoomIsGivenBack() {
        senders.forEach(sender -> sender.held.discard());
        assertThat(room.inMemory).hasValue(0);
        assertThat(room.inFiles).hasValue(0);
    }

    @Test
    void backlogsShareOneLimitAndAreAllReadInTheEnd() {
        room = new BacklogRoom(1 << 20, 2 << 20, 1 << 30);
        byte[] backlog = backlog(8, READ_BYTES);
        List<Sender> crowd =
                Stream.generate(() -> new Sender(backlog).accept()).limit(100).toList();
        Sender modest = new Sender(backlog(20, 100)).accept();
        run();
        assertThat(bytesRead())
                .isLessThan(room.memoryBytes
                        + room.fileBytes
                        + (long) BacklogRoom.TURNS * backlog.length
                        + 100 * READ_BYTES);
        assertThat(modest.caughtUp).isDone();

        for (int turn = 0; turn < crowd.size(); turn++) {
            crowd.stream().filter(sender -> sender.caughtUp.isDone()).forEach(sender -> {
                assertThat(sender.socket.isReadable()).isFalse();
                sender.admit();
            });
            run();
        }
        assertThat(crowd).allMatch(sender -> sender.delivered.size() == 8);
    }

    @Test
    void largePacketsThatComeBeforeTheUserIsCheckedShareTheLimit() {
        byte[] backlog = backlog(10, 2 << 20);
        for (int connection = 0; connection < 150; connection++) {
            new Sender(backlog).round();
        }
        run();
        assertThat(bytesRead()).as("the bytes of first packets").isLessThan(BacklogRoom.MEMORY_BYTES);
    }

    @Test
    void closedSocketsThatAreReadUnaskedFillFilesUpToALimit() {
        room = new BacklogRoom(1 << 20, 2 << 20, 8 << 20);
        byte[] backlog = backlog(60, 10_000);
        for (int connection = 0; connection < 14; connection++) {
            new Sender(backlog).readToTheEnd();
        }
        assertThat(room.inMemory.get()).isLessThan(room.memoryBytes + 14 * READ_BYTES);
        assertThatThrownBy(new Sender(backlog(300, 10_000))::readToTheEnd).hasMessageContaining("over 8 MiB");
    }

    @Test
    void oneEmptyPollAfterAPauseDoesNotEndTheCatchingUp() {
        Sender sender = new Sender(backlog(10, READ_BYTES));
        sender.round();
        assertThat(sender.channel.config().isAutoRead()).isFalse();
        sender.accept().channel.runScheduledPendingTasks();
        assertThat(sender.caughtUp.isDone())
                .as("the wait for bytes on their way")
                .isFalse();
    }

    @Test
    void aClientWithAFewSmallPacketsDoesNotWait() {
        Sender sender = new Sender(backlog(3, 50));
        sender.round();
        sender.accept().channel.runScheduledPendingTasks();
        assertThat(sender.caughtUp).isDone();
    }

    @Test
    void aClientThatNeverFallsSilentIsNotAwaitedForEver() {
        Sender sender = new Sender(backlog(100, 1000)).accept();
        for (int wait = 0; wait <= HeldPackets.MOST_WAITS; wait++) {
            assertThat(sender.caughtUp).isNotDone();
            sender.read(1000);
            sender.pass(HeldPackets.QUIET_MILLIS);
        }
        assertThat(sender.caughtUp).isDone();
    }

    @Test
    void aFileIsReplayedOnlyAsFastAsArtemisWorks() {
        room = new BacklogRoom(0, 1 << 30, 1 << 30);
        Sender sender = new Sender(backlog(10, READ_BYTES));
        sender.readToTheEnd();
        sender.artemisIsBusy = true;
        sender.accept().admit();
        run();
        assertThat(sender.delivered).isEmpty();
        sender.artemisIsBusy = false;
        run();
        assertThat(sender.delivered).hasSize(10);
    }

    @Test
    void packetsKeepTheirOrderWhereverTheBytesAreCut() {
        for (int seed = 0; seed < 50; seed++) {
            Random random = new Random(seed);
            room = new BacklogRoom(random.nextInt(100_000), 1 << 30, 1 << 30);
            List<String> texts = IntStream.range(0, 50)
                    .mapToObj(i -> (i + " ").repeat(random.nextInt(3000)))
                    .toList();
            Sender sender = new Sender(encode(texts.stream())).accept();
            int admittedAt = random.nextInt(sender.socket.readableBytes());
            while (sender.socket.isReadable()) {
                sender.read(1 + random.nextInt(1 << random.nextInt(16)));
                sender.artemisIsBusy = random.nextInt(4) > 0;
                if (sender.socket.readerIndex() > admittedAt) {
                    sender.admit();
                }
                sender.pass(1);
            }
            sender.artemisIsBusy = false;
            sender.pass(1);
            assertThat(sender.delivered).as("seed " + seed).isEqualTo(texts);
            assertThat(room.inMemory.get() + room.inFiles.get()).isZero();
        }
    }

    private static byte[] backlog(int packets, int bytes) {
        return encode(Stream.generate(() -> "x".repeat(bytes)).limit(packets));
    }

    private static byte[] encode(Stream<String> texts) {
        return BareClient.bytesOf(
                texts.map(text -> BareClient.message("t", text)).toArray(MqttMessage[]::new));
    }

    private long bytesRead() {
        return senders.stream().mapToLong(sender -> sender.socket.readerIndex()).sum();
    }

    private void run() {
        for (int round = 0; round < 50; round++) {
            senders.forEach(Sender::round);
        }
    }

    private final class Sender {
        final EmbeddedChannel channel = new EmbeddedChannel();
        final HeldPackets held = new HeldPackets(channel, room, 1 << 28);
        final List<String> delivered = new ArrayList<>();
        final ByteBuf socket;
        CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
        boolean isAdmitted;
        boolean artemisIsBusy;

        Sender(byte[] backlog) {
            socket = Unpooled.wrappedBuffer(backlog);
            channel.freezeTime();
            held.begin(0);
            senders.add(this);
        }

        Sender accept() {
            caughtUp = held.catchUp();
            return this;
        }

        /** The event loop polls the socket, and then runs the tasks that were due before. */
        void round() {
            for (int i = 0;
                    i < READS_IN_A_ROUND
                            && socket.isReadable()
                            && channel.config().isAutoRead();
                    i++) {
                read(READ_BYTES);
            }
            pass(1000);
        }

        void readToTheEnd() {
            while (socket.isReadable()) {
                read(READ_BYTES);
            }
        }

        void read(int most) {
            try {
                held.read(socket.readBytes(Math.min(most, socket.readableBytes())), this::onPacket);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void pass(long millis) {
            channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }

        void admit() {
            if (!isAdmitted) {
                isAdmitted = true;
                var unused = held.replay(this::onPacket, () -> artemisIsBusy);
            }
        }

        private void onPacket(MqttMessage packet) {
            if (isAdmitted && packet instanceof MqttPublishMessage message) {
                delivered.add(message.payload().toString(StandardCharsets.UTF_8));
                message.release();
            } else {
                held.add(packet);
            }
        }
    }
}
