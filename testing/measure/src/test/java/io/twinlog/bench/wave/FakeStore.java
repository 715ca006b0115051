package io.twinlog.bench.wave;

import io.twinlog.bench.load.Shuffler;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The wave's transactions on a plain map, run and answered in any order, with one flaw to be found. */
final class FakeStore implements Gateway, AutoCloseable {
    enum Flaw {
        NONE,
        LOSES_AN_ADMISSION,
        LOSES_A_SUBSCRIPTION,
        IGNORES_A_RELEASE,
        OBEYS_A_LATE_RELEASE,
        FORGETS_THE_OLD_OWNER,
        NAMES_THE_WRONG_BROKER,
        APPLIES_WHAT_IT_REFUSED,
        ADMITS_A_STRANGER,
        DENIES_A_USER,
        GOES_BACK_IN_VERSION,
        KEEPS_ROWS_ACROSS_A_RESET
    }

    private record Owner(long connection, int broker, Set<Integer> topics) {}

    private static final int CALLS_BETWEEN_FLAWS = 97;
    private static final int CALLS_BETWEEN_REFUSALS = 50;

    private final Shuffler network = new Shuffler();
    private final Map<Integer, Owner> owners = new HashMap<>();
    private final Map<Integer, Tenancy> brokers = new HashMap<>();
    private final Tenancies tenancies;
    private final Flaw flaw;
    private long epoch = 1;
    private long position;
    private long calls;

    FakeStore(Tenancies tenancies, Flaw flaw) {
        this.tenancies = tenancies;
        this.flaw = flaw;
    }

    synchronized void reset() {
        epoch++;
        position = 0;
        if (flaw != Flaw.KEEPS_ROWS_ACROSS_A_RESET) {
            owners.clear();
        }
    }

    synchronized int liveDevices() {
        return owners.size();
    }

    @Override
    public synchronized Tenancy tenancy(int broker) {
        return brokers.compute(
                broker,
                (_, last) -> last == null || last.ended ? tenancies.begin(broker, epoch, null, () -> false) : last);
    }

    @Override
    public void failed(Tenancy tenancy, ErrorCode code) {
        if (Gateway.endsTenancy(code)) {
            tenancies.end(tenancy);
        }
    }

    @Override
    public void send(DeviceCall call) {
        network.later(() -> run(call));
    }

    private synchronized void run(DeviceCall call) {
        calls++;
        if (call.tenancy.epoch != epoch) {
            call.fail(ErrorCode.WRONG_EPOCH.failure("reset"));
        } else if (calls % CALLS_BETWEEN_REFUSALS == 0) {
            if (flaw == Flaw.APPLIES_WHAT_IT_REFUSED) {
                apply(call);
            }
            network.later(() -> call.fail(ErrorCode.OVERLOADED.failure("busy")));
        } else {
            Answer answer = apply(call);
            network.later(() -> answer(call, answer));
        }
    }

    private synchronized void answer(DeviceCall call, Answer answer) {
        // Some of the calls that a reset overtakes are answered, and others, which those may have seen, are not.
        if (answer.version().epoch() != epoch && call.connection % 2 == 0) {
            call.fail(ErrorCode.ERASED.failure("reset"));
        } else {
            call.succeed(answer);
        }
    }

    private boolean shows(Flaw which) {
        return flaw == which && calls % CALLS_BETWEEN_FLAWS == 0;
    }

    private Answer apply(DeviceCall call) {
        Owner owner = owners.get(call.device);
        if (call.kind == DeviceCall.Kind.ADMIT) {
            boolean known = call.user != Suspensions.STRANGER || flaw == Flaw.ADMITS_A_STRANGER;
            return known && !shows(Flaw.DENIES_A_USER)
                    ? admit(call, owner)
                    : Answer.unchanged(new Version(epoch, position));
        }
        boolean release = call.kind == DeviceCall.Kind.RELEASE;
        boolean owns = owner != null
                && (owner.connection() == call.connection || (release && flaw == Flaw.OBEYS_A_LATE_RELEASE));
        if (!owns || (release && shows(Flaw.IGNORES_A_RELEASE))) {
            return Answer.unchanged(new Version(epoch, position));
        }
        if (release) {
            owners.remove(call.device);
            return Answer.applied(nextVersion(), owner.topics().size());
        }
        boolean had = owner.topics().contains(call.topic);
        if (!shows(Flaw.LOSES_A_SUBSCRIPTION)) {
            owner.topics().add(call.topic);
        }
        return Answer.applied(nextVersion(), had ? 1 : 0);
    }

    private Answer admit(DeviceCall call, Owner old) {
        if (!shows(Flaw.LOSES_AN_ADMISSION)) {
            owners.put(call.device, new Owner(call.connection, call.tenancy.broker, new HashSet<>()));
        }
        if (old == null || shows(Flaw.FORGETS_THE_OLD_OWNER)) {
            return Answer.applied(nextVersion(), 0);
        }
        int broker = old.broker() + (shows(Flaw.NAMES_THE_WRONG_BROKER) ? 1 : 0);
        return new Answer(
                nextVersion(), true, old.connection(), broker, old.topics().size());
    }

    private Version nextVersion() {
        return new Version(epoch, shows(Flaw.GOES_BACK_IN_VERSION) ? 1 : ++position);
    }

    @Override
    public void close() {
        network.close();
    }
}
