package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A broker whose threads have as many CONNECTs as they take at a time. */
class IntakeTest {
    private long now;
    private final Intake intake = new Intake(() -> now);
    private final List<Intake.Ticket> working =
            Stream.generate(intake::newTicket).limit(Intake.WINDOW).toList();

    @BeforeEach
    void fillTheWindow() {
        working.forEach(ticket -> assertThat(ticket.await(Intake.Step.VETTING)).isDone());
    }

    @Test
    void theRestWaitInTurnAndOneThatHasLeftTakesNoPlace() {
        Intake.Ticket gone = intake.newTicket();
        List<CompletableFuture<Boolean>> turns = List.of(gone.await(Intake.Step.VETTING), await(), await());
        gone.leave();
        working.get(0).leave();
        working.get(0).leave();
        assertThat(turns).map(CompletableFuture::isDone).containsExactly(false, true, false);
    }

    @Test
    void inACrowdTheNewestGoesFirstAndTheOldestStillGetsIn() {
        CompletableFuture<Boolean> oldest = await();
        now += Intake.CROWDED_NANOS;
        CompletableFuture<Boolean> newest = await();
        working.get(0).leave();
        assertThat(newest).isDone();
        assertThat(oldest).isNotDone();
        working.get(1).leave();
        assertThat(oldest).isDone();
    }

    @Test
    void oneThatHasItsIdGoesAheadOfNewOnes() {
        CompletableFuture<Boolean> next = await();
        Intake.Ticket admitted = intake.newTicket();
        CompletableFuture<Boolean> session = admitted.await(Intake.Step.SESSION);
        assertThat(session).isNotDone();
        working.get(0).leave();
        assertThat(session).isDone();
        assertThat(next).isNotDone();
        admitted.leave();
        assertThat(next).isDone();
    }

    private CompletableFuture<Boolean> await() {
        return intake.newTicket().await(Intake.Step.VETTING);
    }
}
