package io.twinlog.bench.wave;

import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.SerialOrder;
import io.twinlog.protocol.Outcome;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/** Judges every answer about one lane's devices, in version order, against the answers before it. */
final class Ledger {
    private final Devices devices;
    private final Tenancies tenancies;
    private final Findings wrong;
    private final Consumer<DeviceCall> afterJudging;
    private final SerialOrder order;

    /** By device and epoch, wherever a call may have taken effect unseen. */
    private final Int2ObjectHashMap<NavigableMap<Long, Possibilities>> doubts = new Int2ObjectHashMap<>();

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
            doubts.computeIfAbsent(call.device, _ -> new TreeMap<>())
                    .computeIfAbsent(call.tenancy.epoch, _ -> new Possibilities())
                    .mayHaveRun(call);
        }
        order.failed(call);
    }

    boolean isBusy(int device) {
        return order.isBusy(device);
    }

    /** Whether a call on the device may have taken effect unseen, in this epoch or a later one. */
    boolean isDoubtful(int device, long epoch) {
        NavigableMap<Long, Possibilities> byEpoch = doubts.get(device);
        return byEpoch != null && byEpoch.lastKey() >= epoch;
    }

    void judge(DeviceCall call) {
        int device = call.device;
        Answer answer = call.answer();
        Tenancy holder = tenancies.get(devices.tenancy(device));
        long owner = holder.epoch == call.tenancy.epoch ? devices.owner(device) : Devices.NOBODY;
        DeviceState answered = new DeviceState(owner, holder, devices.topics(device));
        NavigableMap<Long, Possibilities> byEpoch = doubts.get(device);
        Possibilities possible = byEpoch == null ? null : byEpoch.get(call.tenancy.epoch);
        if (possible == null ? !answered.explains(call) : !possible.narrowTo(call, answered)) {
            wrong.add("%s got %s, but %s%s"
                    .formatted(call, answer, answered, possible == null ? "" : ", and no unanswered call explains it"));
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
}
