package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnidentifiedConnectionsTest {
    private final UnidentifiedConnections strangers = new UnidentifiedConnections(4, () -> 96);
    private final List<EmbeddedChannel> channels = new ArrayList<>();

    private UnidentifiedConnections.Stranger arrive() {
        assertThat(strangers.reserve()).isTrue();
        channels.add(new EmbeddedChannel());
        UnidentifiedConnections.Stranger stranger = strangers.add(channels.getLast());
        channels.forEach(EmbeddedChannel::runPendingTasks);
        return stranger;
    }

    @Test
    void asManyMayWaitAsTheNodeCouldServe() {
        IntStream.range(0, 100).forEach(_ -> arrive());
        assertThat(channels).allMatch(Channel::isOpen);
    }

    @Test
    void aFloodDisplacesTheOldestThatWaitAndNoHandshakeInProgress() {
        arrive().onHandshakeBegun();
        IntStream.range(1, 300).forEach(_ -> arrive());
        assertThat(channels.getFirst().isOpen()).isTrue();
        assertThat(channels.subList(1, 201)).noneMatch(Channel::isOpen);
        assertThat(channels.subList(201, 300)).allMatch(Channel::isOpen);
    }

    @Test
    void socketsThatHaveNoThreadYetAreLimitedToo() {
        assertThat(IntStream.range(0, 300).filter(_ -> strangers.reserve())).hasSize(104);
    }
}
