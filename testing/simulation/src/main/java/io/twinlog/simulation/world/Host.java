package io.twinlog.simulation.world;

import io.twinlog.ports.FlushCountStore;
import io.twinlog.ports.Uptime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A machine on the network. It runs at most one process. Without power it is silent; without a process it refuses. */
public final class Host {
    private static final long START_OF_RUN_MILLIS = 1_800_000_000_000L;

    private final World world;
    private final String name;
    final int number;
    private final Uplink uplink;
    private final Uplink downlink;
    private String address;
    private int zone;
    private boolean powered = true;
    private double clockRate = 1;
    private long rateSetAt;
    private long lostBefore;
    private int boots;
    private long wallOffsetMillis = START_OF_RUN_MILLIS;
    private @Nullable Task task;
    private final Map<String, byte[]> flushCounters = new TreeMap<>();
    private String dataPath = "";

    Host(World world, String name, int number) {
        this.world = world;
        this.name = name;
        this.number = number;
        this.address = name + ":7100";
        this.uplink = new Uplink(world, name + " uplink");
        this.downlink = new Uplink(world, name + " downlink");
    }

    public String name() {
        return name;
    }

    public String address() {
        return address;
    }

    void setAddress(String changed) {
        address = changed;
    }

    /** One of the network's {@link Network#zones}, and at first number 0. */
    public int zone() {
        return zone;
    }

    public void setZone(int number) {
        zone = number;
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
    public FlushCountStore flushCounter() {
        String path = dataPath;
        return new FlushCountStore() {
            @Override
            public byte[] read() {
                return flushCounters.getOrDefault(path, new byte[0]);
            }

            @Override
            public void write(byte[] content) {
                flushCounters.put(path, content);
            }

            @Override
            public List<byte[]> ofOtherFolders() {
                return flushCounters.keySet().stream()
                        .filter(other -> !other.equals(path))
                        .map(flushCounters::get)
                        .toList();
            }
        };
    }

    /** Where the next process finds its disks. Each path has its own count of flushes. */
    public void setDataPath(String path) {
        dataPath = path;
    }

    public void setPowered(boolean on) {
        powered = on;
        if (!on) {
            flushCounters.clear();
            boots++;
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
        return wallOffsetMillis + steadyNanos() / Time.MILLISECOND;
    }

    /** Each boot counts from far ahead of the last, so that readings of two boots cannot be compared unnoticed. */
    Uptime uptime() {
        long millis = boots * 1_000_000_000L + steadyNanos() / Time.MILLISECOND;
        return new Uptime((long) number << Integer.SIZE | boots, millis - millis % Uptime.STEP_MILLIS);
    }

    /** For all of its clocks. At most 1, so that the world's time is that of the fastest clock. */
    public void setClockRate(double rate) {
        lostBefore = lostNanos();
        rateSetAt = world.now();
        clockRate = rate;
    }

    /** How far its clocks have drifted behind the world's time. */
    long lostNanos() {
        return lostBefore + (long) ((world.now() - rateSetAt) * (1 - clockRate));
    }

    long steadyNanos() {
        return world.now() - lostNanos();
    }

    /** How long its clocks take to count this much. */
    long timeToCount(long nanos) {
        return (long) (nanos / clockRate);
    }

    @Override
    public String toString() {
        return name;
    }
}
