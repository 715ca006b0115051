package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IoThreadsTest {
    @Test
    void onlyACrowdIsSpreadOverAllOfThem() {
        try (IoThreads threads = new IoThreads(8)) {
            assertThat(inUse(threads)).isEqualTo(4);
            List<EmbeddedChannel> crowd =
                    Stream.generate(EmbeddedChannel::new).limit(200).toList();
            crowd.forEach(threads::countUntilClosed);
            assertThat(inUse(threads)).isEqualTo(8);
            crowd.forEach(Sockets::close);
            assertThat(inUse(threads)).isEqualTo(4);
        }
    }

    private static long inUse(IoThreads threads) {
        return Stream.generate(threads.group()::next).limit(100).distinct().count();
    }
}
