package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrameReaderTest {
    private static final int HALF_THE_LIMIT = FrameReader.MAX_BYTES_WHILE_PAUSED / 2;

    private final EmbeddedChannel connection = new EmbeddedChannel();
    private final List<ByteBuf> arrived = new ArrayList<>();
    private int room;
    private int framesRead;

    private final FrameReader reader = new FrameReader(connection) {
        @Override
        protected boolean admit(int frameLength) {
            return framesRead < room;
        }

        @Override
        protected void onFrame(byte[] frame) {
            framesRead++;
        }
    };

    FrameReaderTest() {
        connection.pipeline().addLast(reader);
    }

    /** An embedded channel ignores a pause, as epoll does once the other end has closed. */
    private void arrive(int frames) {
        for (int i = 0; i < frames; i++) {
            arrived.add(Unpooled.buffer().writeInt(HALF_THE_LIMIT).writeZero(HALF_THE_LIMIT));
            connection.writeInbound(arrived.getLast());
        }
    }

    @Test
    void whatArrivesDuringEachPauseIsReadAfterIt() {
        for (int pause = 0; pause < 3; pause++) {
            arrive(2);
            room += 2;
            reader.resume();
        }

        assertThat(framesRead).isEqualTo(6);
        assertThat(connection.isOpen()).isTrue();
    }

    @Test
    void aConnectionThatWillNotPauseIsClosedAndItsBytesAreFreed() {
        arrive(3);

        assertThat(connection.isOpen()).isFalse();
        assertThat(arrived).allMatch(bytes -> bytes.refCnt() == 0);
    }
}
