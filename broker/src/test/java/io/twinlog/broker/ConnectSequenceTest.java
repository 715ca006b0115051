package io.twinlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.broker.ConnectSequence.Abandoned;
import io.twinlog.broker.ConnectSequence.Accept;
import io.twinlog.broker.ConnectSequence.Begin;
import io.twinlog.broker.ConnectSequence.Done;
import io.twinlog.broker.ConnectSequence.Effect;
import io.twinlog.broker.ConnectSequence.Event;
import io.twinlog.broker.ConnectSequence.Failed;
import io.twinlog.broker.ConnectSequence.Left;
import io.twinlog.broker.ConnectSequence.Lost;
import io.twinlog.broker.ConnectSequence.Presence;
import io.twinlog.broker.ConnectSequence.Refuse;
import io.twinlog.broker.ConnectSequence.Step;
import io.twinlog.broker.ConnectSequence.Transition;
import io.twinlog.broker.ConnectSequence.Warn;
import io.twinlog.broker.ConnectionListener.Why;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Follows every order of events, since there are few enough. */
class ConnectSequenceTest {
    private static final Denied DENIAL = new Denied(Denied.Reason.LIMIT, "full");
    private static final Throwable OUTAGE = new IllegalStateException("no answer");

    /** The events that changed something, and their effects, in order. */
    private static final List<List<Object>> RUNS = runsFrom(ConnectSequence.START, List.of());

    private static Stream<Event> events() {
        return Stream.<Stream<Event>>of(
                        Stream.of(Step.values())
                                .flatMap(step ->
                                        Stream.of(new Done(step), new Failed(step, DENIAL), new Failed(step, OUTAGE))),
                        Stream.of(Why.values()).map(Lost::new),
                        Stream.of(new Left(Presence.LEAVING), new Left(Presence.GONE), new Abandoned()))
                .flatMap(kind -> kind);
    }

    private static List<List<Object>> runsFrom(ConnectSequence state, List<Object> past) {
        List<List<Object>> runs = new ArrayList<>();
        events().forEach(event -> {
            Transition transition = state.step(event);
            if (transition.next().equals(state)) {
                assertThat(transition.effects()).isEmpty();
            } else {
                List<Object> longer = new ArrayList<>(past);
                longer.add(event);
                longer.addAll(transition.effects());
                runs.addAll(runsFrom(transition.next(), longer));
            }
        });
        return runs.isEmpty() ? List.of(past) : runs;
    }

    private static List<List<Object>> runsWith(Object item) {
        List<List<Object>> runs =
                RUNS.stream().filter(run -> run.contains(item)).toList();
        assertThat(runs).isNotEmpty();
        return runs;
    }

    private static List<Object> after(Object item, List<Object> run) {
        return run.subList(run.indexOf(item) + 1, run.size());
    }

    @Test
    void eachRunHasOneAnswerAtItsEndAndBeginsNoStepTwice() {
        assertThat(RUNS).allSatisfy(run -> {
            assertThat(run)
                    .filteredOn(item -> item instanceof Accept || item instanceof Refuse)
                    .containsExactly(run.get(run.size() - 1));
            assertThat(run).filteredOn(Begin.class::isInstance).doesNotHaveDuplicates();
        });
    }

    @Test
    void aClientThatIsStillThereIsAcceptedOnlyAfterEveryStepAndNoLoss() {
        assertThat(runsWith(new Accept()))
                .filteredOn(run -> run.stream().noneMatch(Left.class::isInstance))
                .singleElement()
                .satisfies(run -> assertThat(run)
                        .filteredOn(Event.class::isInstance)
                        .containsExactly(
                                new Done(Step.NEW),
                                new Done(Step.CHECK_USER),
                                new Done(Step.VET),
                                new Done(Step.CATCH_UP),
                                new Done(Step.AWAIT_LOCAL_OWNER),
                                new Done(Step.TAKE_ID),
                                new Done(Step.SETTLE_SESSION),
                                new Done(Step.RECORD_SESSION),
                                new Done(Step.AWAIT_ROOM)));
    }

    @Test
    void aClientThatHasGoneTakesNoId() {
        Left gone = new Left(Presence.GONE);
        assertThat(runsWith(gone))
                .allSatisfy(run -> assertThat(after(gone, run)).doesNotContain(new Begin(Step.TAKE_ID)));
    }

    @Test
    void nothingOfAClientIsDeliveredUnlessItWasVettedAndItsUserStands() {
        assertThat(runsWith(new Accept()))
                .allSatisfy(run -> assertThat(run)
                        .contains(new Done(Step.CHECK_USER), new Done(Step.VET))
                        .doesNotContain(new Lost(Why.USER)));
    }

    @Test
    void aRightfulClientThatHasLeftIsRefusedOnlyIfEvenADeliveryApartFails() {
        assertThat(runsWith(new Done(Step.VET)))
                .filteredOn(run -> run.stream().anyMatch(Left.class::isInstance))
                .filteredOn(run -> !run.contains(new Lost(Why.USER)) && !run.contains(new Abandoned()))
                .filteredOn(run -> !run.contains(new Accept()))
                .allSatisfy(run -> assertThat(run)
                        .containsAnyOf(new Failed(Step.DELIVER_APART, DENIAL), new Failed(Step.DELIVER_APART, OUTAGE)));
    }

    @Test
    void theOperatorHearsOfAnOutageButNotOfADenial() {
        ConnectSequence taking = new ConnectSequence(Step.TAKE_ID, Presence.HERE);

        assertThat(taking.step(new Failed(Step.TAKE_ID, DENIAL)).effects()).containsExactly(new Refuse(DENIAL));
        assertThat(taking.step(new Failed(Step.TAKE_ID, OUTAGE)).effects())
                .isEqualTo(List.<Effect>of(new Warn(OUTAGE), new Refuse(OUTAGE)));
    }
}
