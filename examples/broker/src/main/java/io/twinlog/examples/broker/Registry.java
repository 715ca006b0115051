package io.twinlog.examples.broker;

import io.twinlog.client.Arguments;
import io.twinlog.client.Lease;
import io.twinlog.client.Result;
import io.twinlog.client.StandingLease;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.DeleteCause;
import io.twinlog.protocol.Value;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Gives each client ID to one connection in the whole cluster of brokers, and disconnects this broker's losers. */
final class Registry implements AutoCloseable {
    /** A stretch of time in which the watch has missed nothing that happened under the lease. */
    private record Term(Lease lease, Watch watch) {}

    private final Twinlog db;
    private final Map<String, Device> byConnection = new ConcurrentHashMap<>();
    private final StandingLease presence;
    private volatile @Nullable Term term;
    private volatile boolean closed;

    Registry(Twinlog db, Duration ttl) {
        this.db = db;
        Programs.createTables(db);
        presence = db.leases().keep(ttl, this::beginTerm);
    }

    /** Fails with {@link TwinlogException.ConditionFailed} if the user or key is wrong. */
    CompletableFuture<Result> admit(Device device, String user, byte[] key) {
        Term during = term;
        if (during == null) {
            return CompletableFuture.failedFuture(new IllegalStateException("this broker has not yet registered"));
        }
        // Known before it is admitted, because word of its displacement can overtake the answer.
        byConnection.put(device.connection, device);
        Arguments arguments =
                Programs.arguments(device, during.lease()).add(user).add(Users.hash(key));
        CompletableFuture<Result> admission = db.runAsync(Programs.ADMIT, arguments)
                .thenApply(result -> {
                    device.admitted = true;
                    if (!during.equals(term)) {
                        throw new IllegalStateException("a new term began, and may have left this device out");
                    }
                    return result;
                });
        device.channel.closeFuture().addListener(_ -> {
            byConnection.remove(device.connection);
            var _ = admission.whenComplete((_, _) -> release(device));
        });
        return admission;
    }

    /** Releasing twice does no harm, so it is tried until the cluster has answered. */
    private void release(Device device) {
        db.run(Programs.RELEASE, Arguments.of(device.clientId, device.connection), (_, error) -> {
            if (!closed
                    && (error instanceof TwinlogException.Refused
                            || error instanceof TwinlogException.UnknownOutcome)) {
                release(device);
            }
        });
    }

    /** Runs at the start, after a reset, after the lease has expired, and after a gap in the watch. */
    private void beginTerm(Lease lease) {
        if (db.isClosed()) {
            byConnection.values().forEach(Device::disconnect);
            return;
        }
        Term ending = term;
        List<Value> ownRows = List.of(Value.of(lease.id().toString()));
        term = new Term(lease, db.watch(Programs.CONNECTIONS, ownRows, null, this::onOwnRows));
        if (ending != null) {
            ending.watch().close();
        }
        List<Device> devices =
                byConnection.values().stream().filter(device -> device.admitted).toList();
        try {
            db.reregister(lease.epoch(), Programs.RECLAIM, devices, device -> Programs.arguments(device, lease))
                    .forEach(Device::disconnect);
        } finally {
            // One that left meanwhile may have been released before it was claimed again.
            devices.stream().filter(device -> !device.channel.isOpen()).forEach(this::release);
        }
    }

    private void onOwnRows(WatchEvent event) {
        if (event instanceof WatchEvent.Changes batch) {
            // Only a transaction's delete is a takeover. Rows that go with the lease are claimed again under the next.
            batch.changes().stream()
                    .filter(change -> change.cause() == DeleteCause.DELETE)
                    .map(change -> byConnection.get(change.row().getString("connection")))
                    .filter(Objects::nonNull)
                    .forEach(Device::disconnect);
            if (batch.changes().stream().anyMatch(change -> change.cause() == DeleteCause.UNKNOWN)) {
                presence.registerAgain();
            }
        } else if (event instanceof WatchEvent.Gap || event instanceof WatchEvent.Ended) {
            presence.registerAgain();
        }
    }

    /** Ending the lease removes all of this broker's rows at once. */
    @Override
    public void close() {
        closed = true;
        presence.close();
    }
}
