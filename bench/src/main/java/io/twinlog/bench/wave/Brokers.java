package io.twinlog.bench.wave;

import io.twinlog.bench.load.Call;
import io.twinlog.bench.load.Clients;
import io.twinlog.client.Lease;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The wave's brokers. Each has its own client, and takes a new lease whenever it has none. */
final class Brokers implements Gateway, AutoCloseable {
    private final WaveOptions options;
    private final Tenancies tenancies;
    private final DevicePrograms programs;
    private final BlockingDevices blocking;
    private final @Nullable HttpAdmissions http;
    private final List<Broker> brokers;
    private final AtomicInteger leasesLost = new AtomicInteger();

    Brokers(Clients clients, WaveTables tables, Tenancies tenancies, WaveOptions options) {
        this.options = options;
        this.tenancies = tenancies;
        programs = new DevicePrograms(tables, options);
        blocking = new BlockingDevices(tables, options);
        http = options.admissions == WaveOptions.Admissions.HTTP ? new HttpAdmissions(tables, options) : null;
        brokers = IntStream.range(0, options.brokers)
                .mapToObj(number -> new Broker(number, clients.broker(number)))
                .toList();
        clients.operator().onNewEpoch(tenancies::enter);
    }

    @Override
    public @Nullable Tenancy tenancy(int number) {
        Broker broker = brokers.get(number);
        while (broker.dead) {
            broker = brokers.get(ThreadLocalRandom.current().nextInt(brokers.size()));
        }
        return broker.tenancy();
    }

    /** The tenancy's client, tied to its epoch. */
    Twinlog clientOf(Tenancy tenancy) {
        return brokers.get(tenancy.broker).client.inEpoch(tenancy.epoch);
    }

    @Override
    public void send(DeviceCall call) {
        boolean admit = call.kind == DeviceCall.Kind.ADMIT;
        if (admit && http != null) {
            http.send(call);
        } else if (options.admissions == WaveOptions.Admissions.BLOCKING && call.isTimed()) {
            blocking.start(clientOf(call.tenancy), call);
        } else if (admit && options.admissions == WaveOptions.Admissions.INTERACTIVE) {
            programs.admitInteractively(clientOf(call.tenancy), call);
        } else {
            Call.ship(call, brokers.get(call.tenancy.broker).errand);
        }
    }

    @Override
    public void failed(Tenancy tenancy, ErrorCode code) {
        if (Gateway.endsTenancy(code)) {
            tenancies.end(tenancy);
        }
    }

    /** The broker stops renewing its lease and takes no more devices. Answers to its open calls are still checked. */
    void kill(int number) {
        if (brokers.stream().allMatch(broker -> broker.dead || broker.number == number)) {
            throw new IllegalStateException("the last broker cannot be killed");
        }
        brokers.get(number).die();
    }

    /** Leases that ended although their broker lived and their epoch went on. */
    int leasesLost() {
        return leasesLost.get();
    }

    /** Ends the leases, so that the rows of the wave leave the cluster's memory. */
    @Override
    public void close() {
        brokers.stream().map(Broker::leave).toList().forEach(CompletableFuture::join);
        if (http != null) {
            http.close();
        }
    }

    private final class Broker {
        final int number;
        final Twinlog client;
        final DeviceErrand errand;
        volatile boolean dead;

        private final AtomicBoolean starting = new AtomicBoolean();
        private volatile Tenancy current = tenancies.get(Tenancies.BEFORE_START);
        private volatile @Nullable Lease lease;

        Broker(int number, Twinlog client) {
            this.number = number;
            this.client = client;
            errand = new DeviceErrand(client, programs, tenancies);
        }

        @Nullable
        Tenancy tenancy() {
            Tenancy tenancy = current;
            if (!tenancy.ended) {
                return tenancy;
            }
            if (starting.compareAndSet(false, true)) {
                // After a failure, the next call that needs a tenancy asks again.
                var _ = (current.ended ? begin() : CompletableFuture.completedFuture(current))
                        .thenAccept(this::adopt)
                        .whenComplete((_, _) -> starting.set(false));
            }
            return null;
        }

        private CompletableFuture<Tenancy> begin() {
            if (options.noLeases) {
                return client.tables()
                        .schemaAsync()
                        .thenApply(_ -> tenancies.begin(number, client.epoch(), null, () -> false));
            }
            CompletableFuture<Tenancy> begun = new CompletableFuture<>();
            return client.leases()
                    .holdAsync(Duration.ofMillis(options.leaseMs), state -> {
                        if (state == Lease.State.ENDED) {
                            tenancies.end(begun.join());
                        }
                    })
                    .thenApply(held -> {
                        Lease last = lease;
                        if (last != null && last.epoch() == held.epoch()) {
                            leasesLost.incrementAndGet();
                        }
                        lease = held;
                        begun.complete(tenancies.begin(number, held.epoch(), held.id(), () -> !held.isHeld()));
                        return begun.join();
                    });
        }

        private synchronized void adopt(Tenancy tenancy) {
            current = tenancy;
            if (dead) {
                die();
            }
        }

        synchronized void die() {
            dead = true;
            tenancies.end(current);
            Lease held = lease;
            if (held != null) {
                held.abandon();
            }
        }

        CompletableFuture<Boolean> leave() {
            Lease held = lease;
            return held == null ? CompletableFuture.completedFuture(true) : held.endAsync();
        }
    }
}
