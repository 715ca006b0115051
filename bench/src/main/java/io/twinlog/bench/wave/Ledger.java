package io.twinlog.bench.wave;

import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.SerialOrder;
import io.twinlog.protocol.Outcome;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;

/** Judges every answer about one lane's devices, in version order, against the answers before it. */
final class Ledger {
    private final Devices devices;
    private final Tenancies tenancies;
    private final Findings wrong;
    private final Consumer<DeviceCall> afterJudging;
    private final SerialOrder order;

    /** The epoch in which a call on the device may have taken effect unseen. Nothing in it can then be judged. */
    private final Long2LongHashMap doubtfulEpochs = new Long2LongHashMap(-1);

    private long unjudged;

    Ledger(Devices devices, Tenancies tenancies, Findings wrong, Consumer<DeviceCall> afterJudging) {
        this.devices = devices;
        this.tenancies = tenancies;
        this.wrong = wrong;
        this.afterJudging = afterJudging;
        order = new SerialOrder(wrong);
    }

    void sent(DeviceCall call) {
        order.sent(call);
    }

    void answered(DeviceCall call) {
        order.answered(call, call.tenancy.epoch);
    }

    void failed(DeviceCall call, Outcome outcome) {
        if (outcome != Outcome.NOT_APPLIED) {
            doubtfulEpochs.put(call.device, Math.max(call.tenancy.epoch, doubtfulEpochs.get(call.device)));
        }
        order.failed(call);
    }

    boolean isBusy(int device) {
        return order.isBusy(device);
    }

    boolean isDoubtful(int device, long epoch) {
        return !doubtfulEpochs.isEmpty() && doubtfulEpochs.get(device) >= epoch;
    }

    /** Answers that could not be judged, because of an unknown or erased outcome on the same device. */
    long unjudged() {
        return unjudged;
    }

    void judge(DeviceCall call) {
        int device = call.device;
        Answer answer = call.answer();
        Tenancy holder = tenancies.get(devices.tenancy(device));
        long owner = holder.epoch == call.tenancy.epoch ? devices.owner(device) : Devices.NOBODY;
        if (isDoubtful(device, call.tenancy.epoch)) {
            unjudged++;
        } else if (!isExact(call, owner, holder) && !(holder.mayHaveLapsed() && fitsLapse(call, owner))) {
            wrong.add("%s got %s, but the owner was %d of broker %d, with subscriptions %s"
                    .formatted(call, answer, owner, holder.broker, Integer.toBinaryString(devices.topics(device))));
        }
        if (answer.applied()) {
            switch (call.kind) {
                case ADMIT -> devices.admit(device, call.connection, call.user, call.fillerBytes, call.tenancy.id);
                case RELEASE -> devices.release(device);
                case SUBSCRIBE -> devices.subscribe(device, call.topic);
            }
        }
        afterJudging.accept(call);
    }

    /** Whether the user was rightly denied is for {@link Suspensions} to say. */
    private boolean isExact(DeviceCall call, long owner, Tenancy holder) {
        Answer answer = call.answer();
        int topics = owner == Devices.NOBODY ? 0 : devices.topics(call.device);
        if (!answer.applied()) {
            return call.kind == DeviceCall.Kind.ADMIT || call.connection != owner;
        }
        return switch (call.kind) {
            case ADMIT ->
                answer.previous() == owner
                        && (owner == Devices.NOBODY || answer.previousBroker() == holder.broker)
                        && (answer.subscriptions() == Integer.bitCount(topics)
                                || answer.subscriptions() == Answer.NOT_TOLD);
            case RELEASE -> call.connection == owner && answer.subscriptions() == Integer.bitCount(topics);
            case SUBSCRIBE -> call.connection == owner && answer.subscriptions() == (topics >> call.topic & 1);
        };
    }

    /** The rows of a lease that has ended go one by one, so any of them may be missing. */
    private static boolean fitsLapse(DeviceCall call, long owner) {
        Answer answer = call.answer();
        return call.kind == DeviceCall.Kind.ADMIT
                ? answer.previous() == owner || answer.previous() == Devices.NOBODY
                : !answer.applied() || call.connection == owner;
    }
}
