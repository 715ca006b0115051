package io.twinlog.simulation.world;

import io.twinlog.core.port.TallyStore;
import org.jspecify.annotations.Nullable;

/** A machine on the network. It runs at most one process. Without power it is silent; without a process it refuses. */
public final class Host {
    private static final long START_OF_RUN_MILLIS = 1_800_000_000_000L;

    private final World world;
    private final String name;
    final int number;
    private final Uplink uplink;
    private final Uplink downlink;
    private boolean powered = true;
    private long wallOffsetMillis = START_OF_RUN_MILLIS;
    private @Nullable Task task;
    private TallyStore tally = TallyStore.inMemory();

    Host(World world, String name, int number) {
        this.world = world;
        this.name = name;
        this.number = number;
        this.uplink = new Uplink(world);
        this.downlink = new Uplink(world);
    }

    public String name() {
        return name;
    }

    public String address() {
        return name + ":7100";
    }

    public Uplink uplink() {
        return uplink;
    }

    /** The same, for what other nodes send to it. */
    public Uplink downlink() {
        return downlink;
    }

    public boolean powered() {
        return powered;
    }

    /** It outlives a process that is killed, but not a loss of power. */
    public TallyStore tally() {
        return tally;
    }

    public void setPowered(boolean on) {
        powered = on;
        if (!on) {
            tally = TallyStore.inMemory();
        }
        if (!on && task != null) {
            task.kill();
        }
    }

    /** Switches the machine on if it is off, and starts a process that has yet to be given its work. */
    public Task spawn() {
        if (running() != null) {
            throw new IllegalStateException(name + " already runs a process");
        }
        powered = true;
        task = new Task(world, this);
        return task;
    }

    public @Nullable Task running() {
        return task != null && task.alive() ? task : null;
    }

    @Nullable
    PeerPort peerPort() {
        Task running = running();
        return running == null ? null : running.peerPort;
    }

    public void jumpWallClock(long millis) {
        wallOffsetMillis += millis;
    }

    long wallMillis() {
        return wallOffsetMillis + world.now() / Time.MILLISECOND;
    }

    @Override
    public String toString() {
        return name;
    }
}
