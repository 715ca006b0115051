package io.twinlog.simulation.world;

import io.twinlog.zones.Zones;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The hosts, the cuts between them, and how badly the rest of the links behave. */
public final class Network {
    /**
     * @param longestDelay of an ordinary message, one way
     * @param loss the share of messages between nodes that vanish
     * @param repeats the share that arrive twice
     * @param stragglers the share that are overtaken and arrive up to seconds late
     */
    public record Weather(long longestDelay, double loss, double repeats, double stragglers) {
        public static final Weather FAIR = new Weather(300 * Time.MICROSECOND, 0, 0, 0);
    }

    private static final long SHORTEST_DELAY = 20 * Time.MICROSECOND;

    private final World world;
    private final Dice zoneDice;
    private final Map<String, Host> hostsByAddress = new HashMap<>();
    private final List<BitSet> cutsFrom = new ArrayList<>();
    private final List<BitSet> rejectionsFrom = new ArrayList<>();
    private final Map<Host, Proxy> proxies = new HashMap<>();
    private final BitSet stoppedProxies = new BitSet();
    private long streams;
    private List<Runnable> waitingForHeal = new ArrayList<>();
    private Weather weather = Weather.FAIR;
    private Zones zones = new Zones(1, 0, 0);

    public Network(World world) {
        this.world = world;
        this.zoneDice = world.diceFor("zones");
    }

    public Host addHost(String name) {
        Host host = new Host(world, name, cutsFrom.size());
        cutsFrom.add(new BitSet());
        rejectionsFrom.add(new BitSet());
        hostsByAddress.put(host.address(), host);
        return host;
    }

    /** Makes an address lead to this host, for the nodes that look it up from now on. */
    public void point(String address, Host host) {
        hostsByAddress.put(address, host);
    }

    /** Nothing answers at the host's old address from now on. */
    public void move(Host host, String address) {
        hostsByAddress.remove(host.address());
        host.setAddress(address);
        point(address, host);
    }

    public void setWeather(Weather newWeather) {
        weather = newWeather;
    }

    /** Their delays come on top of the weather's. At first there is one zone, which adds none. */
    public void setZones(Zones newZones) {
        zones = newZones;
    }

    public Zones zones() {
        return zones;
    }

    /** Silently stops what one host sends to another. */
    public void cutOneWay(Host from, Host to) {
        cutsFrom.get(from.number).set(to.number);
    }

    public void cut(Host one, Host other) {
        cutOneWay(one, other);
        cutOneWay(other, one);
    }

    /**
     * A firewall refuses the connections that one node makes to another, just as a host with no process does.
     *
     * @param resetOpenOnes otherwise those that are open go on working
     */
    public void reject(Host from, Host to, boolean resetOpenOnes) {
        rejectionsFrom.get(from.number).set(to.number);
        PeerPort port = to.peerPort();
        if (port != null && resetOpenOnes) {
            port.resetConnectionsFrom(from);
        }
    }

    /** Applies to the connections that other nodes make from now on. */
    public void setProxy(Host host, Proxy proxy) {
        proxies.put(host, proxy);
    }

    public Proxy proxyOf(Host host) {
        return proxies.getOrDefault(host, Proxy.NONE);
    }

    /** The proxy in front of a host ends, and until the next heal the connections that it took are refused. */
    public void stopProxy(Host host) {
        stoppedProxies.set(host.number);
        PeerPort port = host.peerPort();
        if (port != null) {
            port.dropConnections();
        }
    }

    boolean isRejected(Host from, Host to) {
        return stoppedProxies.get(to.number) || rejectionsFrom.get(from.number).get(to.number);
    }

    /** Ends every cut and rejection. What the hosts kept trying to send across a cut now arrives. */
    public void heal() {
        cutsFrom.forEach(BitSet::clear);
        rejectionsFrom.forEach(BitSet::clear);
        stoppedProxies.clear();
        List<Runnable> waiting = waitingForHeal;
        waitingForHeal = new ArrayList<>();
        waiting.forEach(Runnable::run);
    }

    public boolean isCut(Host from, Host to) {
        return cutsFrom.get(from.number).get(to.number);
    }

    void afterHeal(Runnable action) {
        waitingForHeal.add(action);
    }

    @Nullable
    Host host(String address) {
        return hostsByAddress.get(address);
    }

    long delay(Dice dice) {
        return dice.between(SHORTEST_DELAY, weather.longestDelay);
    }

    /** How long the links between the hosts' zones take for bytes that are sent now. */
    long cross(Host from, Host to, long stream, long bytes) {
        return zones.carry(from.zone(), to.zone(), stream, bytes, world.now(), zoneDice) - world.now();
    }

    /** Numbers one direction of a connection, or a row of them. */
    long newStreams(int count) {
        streams += count;
        return streams - count;
    }

    /** The delay of a packet of the kernel's own, such as one that opens or closes a connection. */
    long signal(Host from, Host to, Dice dice) {
        return delay(dice) + cross(from, to, newStreams(1), 0);
    }

    public Weather weather() {
        return weather;
    }

    World world() {
        return world;
    }
}
