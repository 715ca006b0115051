package io.twinlog.bench.wave;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bench.load.Findings;
import io.twinlog.bench.wave.DeviceCall.Kind;
import io.twinlog.protocol.Outcome;
import io.twinlog.protocol.Version;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Answers about a device on which other calls were erased. Connection 1 owns it at first. */
class LedgerTest {
    private final Findings wrong = new Findings();
    private final Tenancies tenancies = new Tenancies();
    private final FakeStore store = new FakeStore(tenancies, FakeStore.Flaw.NONE);
    private final Tenancy tenancy = store.tenancy(0);
    private final DeviceTraffic traffic;
    private long position;

    LedgerTest() {
        WaveOptions options = new WaveOptions();
        options.devices = 10;
        traffic = new DeviceTraffic(options, 0, store, tenancies, new Suspensions(wrong), wrong);
        admitted(1, Devices.NOBODY, 0);
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void anErasedAdmissionMayHaveRunAtAnyTimeOrNever() {
        erased(Kind.ADMIT, 2);
        erased(Kind.ADMIT, 3);
        admitted(4, 1, 0);
        admitted(5, 3, 0);
        refused(Kind.RELEASE, 5);
        admitted(6, 2, 0);
        assertThat(wrong.examples()).isEmpty();
    }

    @Test
    void soMayAnErasedSubscribeOrRelease() {
        erased(Kind.SUBSCRIBE, 1);
        admitted(2, 1, 1);
        erased(Kind.RELEASE, 2);
        admitted(3, Devices.NOBODY, 0);
        assertThat(wrong.examples()).isEmpty();
    }

    @Test
    void anOwnerThatNoCallMadeIsWrongEvenAfterTheReset() {
        erased(Kind.ADMIT, 2);
        tenancies.enter(2);
        admitted(3, 99, 0);
        assertThat(wrong.count()).isOne();
    }

    @Test
    void anErasedAdmissionIsDisplacedOnlyOnce() {
        erased(Kind.ADMIT, 2);
        admitted(3, 2, 0);
        admitted(4, 2, 0);
        assertThat(wrong.count()).isOne();
    }

    @Test
    void anOwnerThatWasSeenToBeGoneStaysGone() {
        erased(Kind.ADMIT, 2);
        refused(Kind.SUBSCRIBE, 1);
        admitted(3, 1, 0);
        assertThat(wrong.count()).isOne();
    }

    @Test
    void anErasedSubscribeExplainsNoMissingOwnerAndNoSecondSubscription() {
        erased(Kind.SUBSCRIBE, 1);
        refused(Kind.RELEASE, 1);
        admitted(2, 1, 2);
        assertThat(wrong.count()).isEqualTo(2);
    }

    private DeviceCall sent(Kind kind, long connection) {
        DeviceCall call = new DeviceCall(traffic, kind, 0, tenancy);
        call.connection = connection;
        traffic.ledger.sent(call);
        return call;
    }

    private void erased(Kind kind, long connection) {
        traffic.ledger.failed(sent(kind, connection), Outcome.ERASED);
    }

    private void admitted(long connection, long previous, int subscriptions) {
        answer(sent(Kind.ADMIT, connection), new Answer(new Version(1, ++position), true, previous, 0, subscriptions));
    }

    private void refused(Kind kind, long connection) {
        answer(sent(kind, connection), Answer.unchanged(new Version(1, position)));
    }

    private void answer(DeviceCall call, Answer answer) {
        call.take(answer);
        call.ranAt(1, position, answer.applied());
        traffic.ledger.answered(call);
    }
}
