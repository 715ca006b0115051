package io.twinlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.admission.MemoryPool;
import io.twinlog.transactions.admission.Permit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AnswerWriterTest {
    private static final int POOL_BYTES = 1 << 20;
    private static final String RESULTS = "r".repeat(2000);

    private final MemoryPool pool = new MemoryPool(POOL_BYTES);
    private final MemoryPool.Account slowReaders = pool.newAccount();

    @Test
    void modestReadsAreAnsweredInTurnWhileSlowReadersHoldThePool() {
        slowReaders.add(2L * POOL_BYTES);

        assertThat(bodyOf(send(RESULTS))).isEqualTo(RESULTS);
        assertThat(bodyOf(send(RESULTS))).isEqualTo(RESULTS);
    }

    @Test
    void onlyOneModestAnswerIsHeldBesideThePool() {
        slowReaders.add(2L * POOL_BYTES);
        assertThat(bodyOf(send("r".repeat(POOL_BYTES / 8)))).contains("no room for another large answer");

        Permit.Place slowReader = pool.beside().newPlace();
        assertThat(slowReader.ask()).isTrue();
        assertThat(bodyOf(send(RESULTS))).contains("no room for another large answer");

        slowReader.leave();
        assertThat(bodyOf(send(RESULTS))).isEqualTo(RESULTS);
    }

    @Test
    void theAnswerToAWriteWaitsWhileSlowReadersHoldAllTheRoom() {
        AnswerWriter writer = new AnswerWriter(new EmbeddedChannel(), pool, _ -> answer(503, "", null));
        slowReaders.add(2L * POOL_BYTES);
        assertThat(writer.shouldWait(answer(200, RESULTS, new Version(1, 7)))).isTrue();
        assertThat(writer.shouldWait(answer(200, "short", new Version(1, 7)))).isFalse();

        slowReaders.add(-POOL_BYTES);
        assertThat(writer.shouldWait(answer(200, RESULTS, new Version(1, 7)))).isFalse();
    }

    private EmbeddedChannel send(String text) {
        return send(text, null);
    }

    /** Answers a request on a new connection. */
    private EmbeddedChannel send(String text, @Nullable Version wrote) {
        EmbeddedChannel channel = new EmbeddedChannel();
        new AnswerWriter(channel, pool, failure -> answer(failure.code().httpStatus(), failure.toString(), null))
                .send(
                        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/tx"),
                        answer(200, text, wrote),
                        false,
                        true,
                        () -> {});
        return channel;
    }

    private static String bodyOf(EmbeddedChannel channel) {
        channel.runPendingTasks();
        FullHttpResponse response = channel.readOutbound();
        String body = response.content().toString(UTF_8);
        response.release();
        return body;
    }

    private static HttpAnswer.Whole answer(int status, String text, @Nullable Version wrote) {
        HttpAnswer.Whole plain = HttpAnswer.bytes("text/plain", text.getBytes(UTF_8));
        return new HttpAnswer.Whole(status, plain.headers(), plain.body(), 0, wrote);
    }
}
