package io.twinlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BacklogTest extends ScriptedTest {
    @Test
    void callsPastTheLimitAreRefusedUntilOthersAreAnswered() {
        Twinlog db = cluster.connect();
        Arguments large = new Arguments().add(new byte[15 << 20]);
        List<CompletableFuture<Result>> calls =
                Stream.generate(() -> db.runAsync(WRITE, large)).limit(18).toList();
        cluster.pass(1);
        assertThat(calls.subList(0, 17)).noneMatch(CompletableFuture::isDone);
        assertThat(failure(calls.get(17)).code()).isEqualTo(ErrorCode.OVERLOADED);

        cluster.nextCall().done(1);
        cluster.pass(1);
        CompletableFuture<Result> next = db.runAsync(WRITE, large);
        cluster.pass(1);
        assertThat(next).isNotDone();
    }
}
