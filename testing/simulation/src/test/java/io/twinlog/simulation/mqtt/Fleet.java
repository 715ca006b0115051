package io.twinlog.simulation.mqtt;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;

import io.twinlog.broker.Denied;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One seed: brokers on the real library, with devices that move between them. Each round of faults is followed by a calm, and checks. */
final class Fleet {
    static final Duration TTL = Duration.ofSeconds(3);

    /** No device waits longer for its CONNACK. */
    static final long LONGEST_CONNECT = 8 * SECOND;

    private static final List<String> USERS = List.of("ada", "bob");
    private static final long STORM = 8 * SECOND;
    private static final long SETTLING = 15 * SECOND;
    private static final long PROMISED_DELAY = 2 * SECOND;

    final SimulatedCluster cluster;
    final World world;
    final Accounts accounts;
    final Oracle oracle;
    final List<Site> sites = new ArrayList<>();

    /** Whether the operator has said that a session with no owner goes to the user with the name of its ID. */
    final boolean namesAnHeir;

    private final Dice dice;
    private final FleetOperator operator;
    private final List<Device> devices = new ArrayList<>();
    private boolean isCalm = true;

    Fleet(SimulatedCluster cluster, Dice dice) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = dice;
        this.accounts = new Accounts(world);
        this.oracle = new Oracle(this);
        this.namesAnHeir = dice.nextBoolean();
        this.operator = new FleetOperator(this);
        for (int number = dice.pick(2, 3, 3); number > 0; number--) {
            sites.add(new Site(this, dice.fork(), "b" + number));
        }
        addDevices();
    }

    /** Some IDs are also wanted by a stranger, or by the entitled user. Each user's own name has a session from before Twinlog. */
    private void addDevices() {
        for (int number = dice.pick(2, 4, 6); number > 0; number--) {
            addDevice("d" + number, "ada");
            if (dice.chance(0.3)) {
                addDevice("d" + number, dice.chance(0.7) ? "bob" : Accounts.ENTITLED);
            }
        }
        for (String user : USERS) {
            StoredSession old = new StoredSession("", user);
            old.subscriptions.add("a");
            old.isFromBeforeTwinlog = true;
            dice.pick(sites).sessions.put(user, old);
            USERS.forEach(asker -> addDevice(user, asker));
        }
    }

    private void addDevice(String clientId, String user) {
        devices.add(new Device(this, dice.fork(), clientId, user));
    }

    boolean isCalm() {
        return isCalm;
    }

    boolean hasOneDevice(String clientId) {
        return devices.stream()
                        .filter(device -> device.clientId.equals(clientId))
                        .count()
                == 1;
    }

    void play() {
        operator.setUp(USERS);
        sites.forEach(Site::start);
        cluster.runFor(dice.spread(MILLISECOND, 2 * SECOND));
        FleetFaults faults = new FleetFaults(this, dice.fork(), operator);
        for (int round = 0; round < 3 && oracle.problems.isEmpty(); round++) {
            isCalm = false;
            devices.forEach(this::keepActing);
            keepChanging();
            faults.strikeFor(STORM);
            isCalm = true;
            cluster.awaitReady(cluster.nodes());
            cluster.runFor(SETTLING);
            operator.awaitChanges();
            cluster.runFor(PROMISED_DELAY);
            checkTheCalm();
        }
    }

    private void keepActing(Device device) {
        world.after(dice.spread(2 * MILLISECOND, SECOND), () -> {
            if (!isCalm) {
                device.act();
                keepActing(device);
            }
        });
    }

    private void keepChanging() {
        world.after(dice.between(SECOND / 2, 4 * SECOND), () -> {
            if (!isCalm) {
                changeSomething();
                keepChanging();
            }
        });
    }

    private void changeSomething() {
        String user = dice.pick(USERS);
        if (operator.isRestoring()) {
            return;
        } else if (!accounts.isEnabled(user) || dice.chance(0.3)) {
            operator.change(user, dice.chance(0.5) ? accounts.passwordOf(user) : "key" + world.now(), dice.chance(0.8));
        } else {
            operator.kick(dice.pick(devices).clientId);
        }
    }

    private void checkTheCalm() {
        oracle.checkLiveConnections();
        checkTheTables();

        changeSomething();
        operator.awaitChanges();
        cluster.runFor(PROMISED_DELAY);
        oracle.checkLiveConnections();

        USERS.forEach(user -> operator.change(user, accounts.passwordOf(user), true));
        operator.awaitChanges();
        devices.stream().filter(device -> hasOneDevice(device.clientId)).forEach(this::checkThatItGetsIn);
        checkTheLimit();
    }

    private void checkTheTables() {
        Map<String, String> live = new TreeMap<>();
        oracle.live().forEach(socket -> live.put(socket.request.clientId(), socket.site.name));
        Map<String, String> listed = operator.listDevices();
        oracle.require(listed.equals(live), "the list of devices is wrong", listed, live);
        long counted = operator.countConnections();
        oracle.require(counted == live.size(), "the count under a limit is wrong", counted, live);
    }

    private void checkThatItGetsIn(Device device) {
        ClientSocket socket = tryToConnect(device);
        oracle.require(
                socket.isLive(), "a rightful device was refused in a calm", socket, String.valueOf(socket.refusal));
    }

    private void checkTheLimit() {
        cluster.runFor(SECOND);
        operator.limit(oracle.live().size());
        Device extra = new Device(this, dice.fork(), "extra", "bob");
        ClientSocket socket = tryToConnect(extra);
        oracle.require(
                socket.refusal instanceof Denied denied && denied.reason() == Denied.Reason.LIMIT,
                "a device was not refused at the limit",
                socket,
                String.valueOf(socket.refusal));
        extra.leave();
        operator.limit(FleetOperator.AMPLE);
    }

    private ClientSocket tryToConnect(Device device) {
        ClientSocket socket = device.connect(dice.pick(sites), false);
        cluster.await(socket + " is answered", () -> socket.acceptedAt != 0 || socket.isClosed);
        cluster.runFor(10 * MILLISECOND);
        return socket;
    }
}
