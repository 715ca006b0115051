package io.twinlog.server.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TurnsTest {
    @Test
    void aCallerThatFloodsIsRefusedAndHoldsNobodyElseUp() {
        Turns turns = new Turns(Duration.ofMinutes(5));
        CompletableFuture<Boolean> stuck = new CompletableFuture<>();
        List<CompletableFuture<Boolean>> flood = Stream.generate(() -> turns.run("flooder", stuck::join))
                .limit(Turns.HELD_OF_A_CALLER)
                .toList();

        assertThatThrownBy(() -> turns.run("flooder", () -> true)).hasMessageContaining("too many");
        assertThat(turns.run("another", () -> true).join()).isTrue();

        stuck.complete(true);
        assertThat(flood).allMatch(CompletableFuture::join);
        assertThat(turns.run("flooder", () -> true).join()).isTrue();
    }
}
