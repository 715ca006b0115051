package io.twinlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.twinlog.transactions.admission.Allowance;
import io.twinlog.transactions.admission.HeapBudget;
import java.io.PrintStream;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One connection that always has more answers to read, on a node that is short of room for them. */
class StalledConnectionsTest {
    private static final int ANSWER_KIB = 32;
    private static final HttpAnswer.Whole ANSWER =
            new HttpAnswer.Whole(200, Map.of(), out -> new PrintStream(out).writeBytes(new byte[ANSWER_KIB << 10]));

    private final HeapBudget.Http budget = new HeapBudget.Http();
    private final ChannelGroup slowReaders = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
    private final StalledConnections stalled = new StalledConnections(budget, slowReaders);
    private final Queue<ChannelPromise> unread = new ArrayDeque<>();
    private final EmbeddedChannel channel = new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
        @Override
        public void write(ChannelHandlerContext context, Object answer, ChannelPromise read) {
            ReferenceCountUtil.release(answer);
            unread.add(read);
        }
    });
    private final AnswerWriter writer = new AnswerWriter(channel, budget.results(), _ -> ANSWER);

    @BeforeEach
    void connect() {
        budget.results().newAccount().add(budget.results().capacityBytes());
        RequestDecoder decoder = new RequestDecoder(budget.bodies());
        Allowance room = new Allowance(budget.bodies(), budget.largeBody(), _ -> true);
        stalled.add(channel, decoder, new RequestCollector(decoder, room, _ -> {}), writer);
        answer();
    }

    @Test
    void aReaderWhoseKernelTakesItsShareInBurstsStays() {
        for (int burst = 0; burst < 10 && channel.isOpen(); burst++) {
            read(burst == 0 ? 1024 : 384);
            look(3);
        }

        assertThat(channel.isOpen()).as("whether it stays").isTrue();
    }

    @Test
    void oneThatOnlyFillsItsBuffersGoesAtOnce() {
        read(384);
        look(2);

        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void oneThatStopsAfterReadingMuchGoesToo() {
        read(10_240);
        look(6);

        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void oneThatReadsNothingStaysUntilOthersWantItsRoom() {
        IntStream.range(0, 20).forEach(_ -> stalled.look());
        assertThat(channel.isOpen()).isTrue();

        look(1);
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void oneThatReadsAgainIsNoLongerOfferedToOthers() {
        stalled.look();
        stalled.look();
        assertThat(Set.copyOf(slowReaders)).containsExactly(channel);

        read(256);
        stalled.look();
        assertThat(Set.copyOf(slowReaders)).isEmpty();
    }

    private void answer() {
        writer.send(
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"), ANSWER, true, true, this::answer);
    }

    private void read(int kibibytes) {
        for (int left = kibibytes; left > 0; left -= ANSWER_KIB) {
            var _ = unread.remove().setSuccess();
        }
    }

    /** Before each look, somebody else asks for room in vain. */
    private void look(int times) {
        for (int look = 0; look < times; look++) {
            assertThat(budget.results().newAccount().take(1 << 20)).isFalse();
            stalled.look();
        }
    }
}
