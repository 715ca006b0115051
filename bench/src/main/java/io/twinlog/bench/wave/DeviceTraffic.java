package io.twinlog.bench.wave;

import io.twinlog.bench.load.Call;
import io.twinlog.bench.load.Draws;
import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.Names;
import io.twinlog.bench.load.Traffic;
import io.twinlog.bench.wave.DeviceCall.Kind;
import io.twinlog.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One lane's admissions, releases and subscribes. Its backlog is the devices that are displaced. */
final class DeviceTraffic implements Traffic {
    /** A connection that is never admitted. */
    private static final long NEVER_ADMITTED = Long.MAX_VALUE;

    private static final int SWEEP_PER_PASS = 8192;

    final Devices devices;
    final Ledger ledger;

    private final WaveOptions options;
    private final int lane;
    private final int lanes;
    private final int clientIds;
    private final Gateway gateway;
    private final Tenancies tenancies;
    private final Suspensions suspensions;
    private final Draws draws;
    private final SplittableRandom random;
    private final int usualFillerBytes;
    private final long startNanos = System.nanoTime();
    private final Queue<DeviceCall> resubscribes = new ArrayDeque<>();
    private long lastConnection;
    private long denied;

    // The sweep for displaced devices goes round until it has made a whole turn without finding one.
    private int sweepAt;
    private int sweepLeft;
    private int seenEndings;

    DeviceTraffic(
            WaveOptions options,
            int lane,
            Gateway gateway,
            Tenancies tenancies,
            Suspensions suspensions,
            Findings wrong) {
        this.options = options;
        this.lane = lane;
        this.gateway = gateway;
        this.tenancies = tenancies;
        this.suspensions = suspensions;
        lanes = options.lanes();
        clientIds = options.clientIds();
        devices = new Devices(clientIds, lanes);
        ledger = new Ledger(devices, tenancies, wrong, this::judged);
        draws = new Draws(options, clientIds, lane, devices::owner);
        random = draws.random();
        int keyBytes =
                Names.CONNECTION_ID_BYTES + Names.USER_NAME_BYTES + (options.minIdBytes + options.maxIdBytes) / 2;
        usualFillerBytes = Math.max(0, options.connectionBytes - keyBytes);
        lastConnection = lane;
        sweepAt = lane;
        populate();
    }

    /** Gives the live devices as many subscriptions as they will have once the wave has levelled off. */
    private void populate() {
        double another = options.subscribeShare / (options.subscribeShare + options.admitShare);
        for (int device = lane; device < options.devices; device += lanes) {
            devices.admit(device, newConnection(), userOf(device), 0, Tenancies.BEFORE_START);
            while (random.nextDouble() < another) {
                devices.subscribe(device, random.nextInt(options.topics));
            }
        }
    }

    long denied() {
        return denied;
    }

    @Override
    public double arrivalsPerSecond(double rate) {
        return draws.arrivalsPerSecond(rate);
    }

    @Override
    public @Nullable Call arrive() {
        double pick = random.nextDouble(options.admitShare + options.releaseShare + options.subscribeShare);
        boolean admit = pick < options.admitShare;
        int device = admit ? draws.device(_ -> true) : draws.device(this::isLive);
        if (device == Draws.NONE) {
            return null;
        }
        if (admit) {
            return admission(
                    device, random.nextDouble() < options.strangerShare ? Suspensions.STRANGER : userOf(device));
        }
        if (pick >= options.admitShare + options.releaseShare) {
            return subscribe(device, random.nextInt(options.topics));
        }
        DeviceCall release = byOwner(Kind.RELEASE, device);
        if (random.nextDouble() < options.lateShare) {
            release.connection = devices.displaced(device);
        }
        return release;
    }

    private boolean isLive(int device) {
        return devices.owner(device) != Devices.NOBODY && !tenancies.get(devices.tenancy(device)).ended;
    }

    private int userOf(int device) {
        return options.userPerDevice ? device : draws.user();
    }

    private long newConnection() {
        lastConnection += lanes;
        return lastConnection;
    }

    private DeviceCall admission(int device, int user) {
        DeviceCall call = new DeviceCall(this, Kind.ADMIT, device, tenancies.get(Tenancies.BEFORE_START));
        call.broker = random.nextInt(options.brokers);
        call.connection = newConnection();
        call.user = user;
        call.fillerBytes = usualFillerBytes;
        if (options.driftSeconds > 0) {
            double turns = (System.nanoTime() - startNanos) / 1e9 / options.driftSeconds;
            call.fillerBytes = (int) (usualFillerBytes * (1 + Math.sin(2 * Math.PI * turns)));
        }
        return call;
    }

    private DeviceCall subscribe(int device, int topic) {
        DeviceCall call = byOwner(Kind.SUBSCRIBE, device);
        call.topic = topic;
        return call;
    }

    private DeviceCall byOwner(Kind kind, int device) {
        DeviceCall call = new DeviceCall(this, kind, device, tenancies.get(devices.tenancy(device)));
        call.broker = call.tenancy.id == Tenancies.BEFORE_START ? random.nextInt(options.brokers) : call.tenancy.broker;
        call.connection = devices.owner(device);
        return call;
    }

    @Override
    public boolean hasBacklog() {
        return sweepLeft > 0 || seenEndings != tenancies.endings() || !resubscribes.isEmpty();
    }

    @Override
    public @Nullable Call backlog() {
        if (!resubscribes.isEmpty()) {
            return resubscribes.remove();
        }
        if (seenEndings != tenancies.endings()) {
            seenEndings = tenancies.endings();
            sweepAgain();
        }
        for (int looked = 0; looked < SWEEP_PER_PASS && sweepLeft > 0; looked++, sweepLeft--) {
            int device = sweepAt;
            sweepAt = device + lanes < clientIds ? device + lanes : lane;
            if (wantsBack(device)) {
                sweepAgain();
                if (!ledger.isBusy(device) && gateway.tenancy(device % options.brokers) != null) {
                    DeviceCall call = admission(device, userOf(device));
                    call.topicsToRestore = devices.topics(device);
                    return call;
                }
            }
        }
        return null;
    }

    private boolean wantsBack(int device) {
        return devices.owner(device) != Devices.NOBODY
                && !isLive(device)
                && (!options.noReconnect || devices.tenancy(device) == Tenancies.BEFORE_START);
    }

    private void sweepAgain() {
        sweepLeft = Math.ceilDiv(clientIds, lanes) + 1;
    }

    boolean send(DeviceCall call) {
        int device = call.device;
        if (call.tenancy.ended) {
            Tenancy current = gateway.tenancy(call.broker);
            if (current == null) {
                return false;
            }
            call.tenancy = current;
            if (call.kind != Kind.ADMIT) {
                // Its connection went with the old tenancy, so it can only come too late.
                call.connection = NEVER_ADMITTED;
            }
        }
        if (call.connection == Devices.NOBODY) {
            call.connection = NEVER_ADMITTED;
        }
        if (options.freshIds && call.kind == Kind.ADMIT && isSurelyAbsent(device, call.tenancy.epoch)) {
            devices.nextGeneration(device);
        }
        call.generation = devices.generation(device);
        ledger.sent(call);
        gateway.send(call);
        return true;
    }

    private boolean isSurelyAbsent(int device, long epoch) {
        return devices.owner(device) == Devices.NOBODY && !ledger.isBusy(device) && !ledger.isDoubtful(device, epoch);
    }

    void answered(DeviceCall call) {
        if (call.kind == Kind.ADMIT) {
            suspensions.admission(
                    call.user, call.answer().version(), call.answer().applied());
            denied += call.answer().applied() ? 0 : 1;
        }
        ledger.answered(call);
    }

    private void judged(DeviceCall call) {
        if (call.kind != Kind.ADMIT || !call.answer().applied()) {
            return;
        }
        if (call.tenancy.ended) {
            sweepAgain();
        }
        for (int topics = call.topicsToRestore; topics != 0; topics &= topics - 1) {
            resubscribes.add(subscribe(call.device, Integer.numberOfTrailingZeros(topics)));
        }
    }

    boolean failed(DeviceCall call, ErrorCode code) {
        ledger.failed(call, code.outcome());
        gateway.failed(call.tenancy, code);
        return Gateway.mayRetry(code);
    }
}
