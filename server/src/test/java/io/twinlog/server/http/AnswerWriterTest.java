package io.twinlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.twinlog.bugs.KnownBug;
import io.twinlog.core.callers.Pool;
import io.twinlog.protocol.Version;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AnswerWriterTest {
    private static final int POOL_BYTES = 1 << 20;

    @Test
    @KnownBug(journal = "k11-http-answer-without-room", failsWith = "this node has no room for its results")
    void aWriteThatHasCommittedIsAnsweredThoughSlowReadersHeldAllTheRoom() {
        Pool pool = new Pool(POOL_BYTES);
        Pool.Account slowReaders = pool.newAccount();
        EmbeddedChannel channel = new EmbeddedChannel();
        AnswerWriter writer = new AnswerWriter(
                channel, pool, failure -> answer(failure.code().httpStatus(), failure.toString(), null));
        String results = "r".repeat(2000);

        slowReaders.add(2L * POOL_BYTES);
        writer.send(
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/tx"),
                answer(200, results, new Version(1, 7)),
                true,
                () -> {});
        slowReaders.add(-2L * POOL_BYTES);
        channel.runPendingTasks();

        FullHttpResponse response = channel.readOutbound();
        String body = response.content().toString(UTF_8);
        response.release();
        assertThat(body).isEqualTo(results);
    }

    private static Answer.Whole answer(int status, String text, @Nullable Version wrote) {
        Answer.Whole plain = Answer.bytes("text/plain", text.getBytes(UTF_8));
        return new Answer.Whole(status, plain.headers(), plain.body(), 0, wrote);
    }
}
