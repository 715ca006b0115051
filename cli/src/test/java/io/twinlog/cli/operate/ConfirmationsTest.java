package io.twinlog.cli.operate;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConfirmationsTest {
    /** Each seat's address says how it answers. */
    private static void await(String first, String second, String... tookTheAsker) throws InterruptedException {
        Confirmations.await(
                Map.of("n1", first, "n2", second),
                address -> !address.equals("refuses")
                        ? CompletableFuture.completedFuture(address.equals("obeys"))
                        : CompletableFuture.failedFuture(TwinlogException.of(ErrorCode.UNAUTHENTICATED, "unknown")),
                Set.of(tookTheAsker),
                Duration.ZERO);
    }

    @Test
    void aSeatThatDoesNotKnowATokenWhichOthersTakeHasConfirmedNothing() {
        assertThatThrownBy(() -> await("obeys", "refuses")).hasMessageContaining("not confirmed by n2");
    }

    @Test
    void aSeatThatRefusesAnAskerWhoRevokedItselfIsNotNamedWithOneThatLags() {
        assertThatThrownBy(() -> await("refuses", "lags", "n1", "n2")).hasMessageContaining("not confirmed by n2.");
    }

    @Test
    void seatsThatAllRefuseAnAskerWhoRevokedItselfHaveConfirmedThat() {
        assertThatCode(() -> await("refuses", "refuses", "n1", "n2")).doesNotThrowAnyException();
    }

    @Test
    void aSeatThatRefusedThatAskerBeforeTheChangeHasConfirmedNothing() {
        assertThatThrownBy(() -> await("refuses", "refuses", "n1")).hasMessageContaining("not confirmed by n2.");
    }
}
