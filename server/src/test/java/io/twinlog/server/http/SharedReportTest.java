package io.twinlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedReportTest {
    private final List<CompletableFuture<String>> begun = new ArrayList<>();
    private final SharedReport<String> report = new SharedReport<>(() -> {
        begun.add(new CompletableFuture<>());
        return begun.getLast();
    });

    @Test
    void thoseWhoAskMeanwhileShareTheNextReportEvenAfterAFailure() {
        CompletableFuture<String> first = report.get();
        List<CompletableFuture<String>> later =
                Stream.generate(report::get).limit(1000).toList();
        later.getFirst().cancel(false);

        begun.getFirst().completeExceptionally(new IllegalStateException("the loop is stuck"));
        assertThat(first).isCompletedExceptionally();
        assertThat(later.getLast()).isNotDone();

        begun.getLast().complete("second");
        assertThat(later.getLast()).isCompletedWithValue("second");
        assertThat(begun).hasSize(2);
    }
}
