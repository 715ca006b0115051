package io.twinlog.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import io.twinlog.ports.Lane;
import java.util.List;
import org.junit.jupiter.api.Test;

class StalledConnectionTest implements OutgoingPeer.Events {
    private final MockTicker clock = Ticker.newMockTicker();
    private final EmbeddedChannel channel =
            EmbeddedChannel.builder().ticker(clock).build();
    private boolean timedOut;

    @Override
    public void onOpen(OutgoingPeer connection) {}

    @Override
    public void onEnded(boolean closedByPeer, boolean isTimeout) {
        timedOut = isTimeout;
    }

    /** Commits wait this long if the connections of the lock manager's log stall, and the churn allows a pause of a second. */
    @Test
    void aStalledConnectionIsGivenUpWithinASecondEveryTime() {
        PeerHello hello = new PeerHello(Lane.CONTROL, 1, PeerAdmission.OPEN.pass(false));
        OutgoingPeer peer = new OutgoingPeer(channel, hello, channel.eventLoop(), this, new ConnectionTimeouts(), 0);
        channel.pipeline().addLast(peer).fireChannelActive();
        channel.writeInbound(Unpooled.buffer().writeByte(PeerHello.VERSION));
        pass(500);

        peer.write(List.of(Unpooled.buffer().writeByte(1)), 1);

        pass(800);
        assertThat(channel.isOpen()).isTrue();
        pass(199);
        assertThat(timedOut).isTrue();
        channel.finishAndReleaseAll();
    }

    private void pass(int millis) {
        for (int step = 0; step < millis; step++) {
            clock.advance(1, MILLISECONDS);
            channel.runPendingTasks();
        }
    }
}
