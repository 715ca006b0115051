package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.Seat;
import io.twinlog.cluster.roles.Cluster;
import io.twinlog.ports.Ports;
import io.twinlog.simulation.world.Disk;
import io.twinlog.simulation.world.DiskStore;
import io.twinlog.simulation.world.Host;
import io.twinlog.simulation.world.PeerPort;
import io.twinlog.simulation.world.Task;
import java.nio.ByteBuffer;

/** A host that runs the cluster layer under toy machines, and proposes to both logs whenever it leads them. */
final class ToyNode {
    final Host host;
    final Disk logDisk;
    final Disk tableDisk;
    DiskStore logStore;
    DiskStore tableStore;
    ClusterSettings settings;
    Cluster cluster;
    Task task;
    PeerPort port;
    ToyDisk disk;
    ToyMemory memory;
    private final ToyCluster all;
    private long proposeAt;

    ToyNode(ToyCluster all, String name) {
        this.all = all;
        this.host = all.network.addHost(name);
        this.logDisk = new Disk(all.world, name + " log disk");
        this.tableDisk = new Disk(all.world, name + " table disk");
        tableDisk.setCheckpointPartBytes(64);
    }

    Seat seat() {
        return new Seat(host.name(), host.address());
    }

    boolean running() {
        return host.running() != null;
    }

    boolean ready() {
        return running() && cluster.ready();
    }

    long epoch() {
        return cluster.status().epoch();
    }

    void start() {
        task = host.spawn();
        port = new PeerPort(all.network, task);
        logStore = new DiskStore(all.world, task, logDisk);
        tableStore = new DiskStore(all.world, task, tableDisk);
        disk = new ToyDisk(all.ledger);
        memory = new ToyMemory(all.ledger);
        proposeAt = 0;
        cluster = new Cluster(
                settings, new Ports(task, all.world.diceFor(host + " node"), port, logStore, tableStore), disk, memory);
        task.onDeath(cluster::close);
        port.listen(cluster);
        logStore.listen(cluster);
        tableStore.listen(cluster);
        task.loop(this::pass);
    }

    void kill() {
        task.kill();
    }

    void restart() {
        kill();
        start();
    }

    void cutPower() {
        host.setPowered(false);
    }

    void wipe() {
        logDisk.wipe();
        tableDisk.wipe();
    }

    /** Returns what puts both stores back as they are now. */
    Runnable snapshot() {
        Disk.Image log = logDisk.image();
        Disk.Image tables = tableDisk.image();
        return () -> {
            logDisk.restore(log);
            tableDisk.restore(tables);
        };
    }

    private long pass() {
        cluster.poll();
        if (cluster.leadership() == 0 || all.quiet) {
            return cluster.poll();
        }
        if (task.nowNanos() >= proposeAt) {
            proposeAt = task.nowNanos() + 20 * MILLISECOND;
            byte[] payload = new byte[1 + all.world.dice().nextInt(200)];
            all.world.dice().nextBytes(payload);
            cluster.proposeMemory(ByteBuffer.wrap(payload));
            if (payload[0] % 2 == 0) {
                cluster.proposeDisk(payload);
            }
        }
        return Math.min(cluster.poll(), proposeAt - task.nowNanos());
    }

    @Override
    public String toString() {
        if (!running()) {
            return "\n" + host.name() + " is stopped";
        }
        ClusterStatus status = cluster.status();
        return "\n%s epoch %d disk %s memory %s %s %s"
                .formatted(
                        host.name(),
                        status.epoch(),
                        status.disk(),
                        status.memory(),
                        status.outgoingSeats(),
                        status.waitingFor())
                .replaceAll("Log|Index", "");
    }
}
