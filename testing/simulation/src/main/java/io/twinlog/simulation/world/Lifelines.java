package io.twinlog.simulation.world;

import static io.twinlog.ports.LifelineEnd.Close.ABRUPT;
import static io.twinlog.ports.LifelineEnd.Close.NONE;
import static io.twinlog.ports.LifelineEnd.Close.ORDERLY;

import io.twinlog.ports.LifelineEnd;
import io.twinlog.ports.LifelineEnd.Close;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** The lifelines from and to one process, and how kernels, firewalls and proxies end them. */
final class Lifelines {
    private static final long RETRY = Time.SECOND;
    private static final long KEEP_ALIVE = 15 * Time.SECOND;

    private record Line(Lifelines watcher, long process, Proxy proxy) {}

    private final Network network;
    private final World world;
    private final Dice dice;
    private final Host host;
    private final BiConsumer<Long, LifelineEnd> onEnded;
    private final Set<Long> watched = new HashSet<>();
    private final List<Line> accepted = new ArrayList<>();

    Lifelines(Network network, Host host, BiConsumer<Long, LifelineEnd> onEnded) {
        this.network = network;
        this.world = network.world();
        this.host = host;
        this.dice = world.diceFor(host + " lifelines");
        this.onEnded = onEnded;
    }

    void watch(Host target, long process) {
        if (!watched.add(process)) {
            return;
        }
        world.after(network.signal(host, target, dice) + network.signal(target, host, dice), () -> {
            PeerPort port = target.peerPort();
            boolean blocked =
                    network.isCut(host, target) || network.isCut(target, host) || network.isRejected(host, target);
            if (port == null || blocked || !port.isProcess(process)) {
                world.after(RETRY, () -> watched.remove(process));
            } else {
                port.lifelines.accepted.add(new Line(this, process, network.proxyOf(target)));
            }
        });
    }

    /** A host without power says nothing, and resets the probes that it gets after its reboot. */
    void onDeath() {
        for (Line line : List.copyOf(accepted)) {
            if (!host.powered()) {
                end(line, dice.between(0, KEEP_ALIVE), ABRUPT, ABRUPT);
            } else {
                boolean blurred = line.proxy.endsConnections() && dice.nextBoolean();
                end(line, 0, ORDERLY, blurred ? ORDERLY : ABRUPT);
            }
        }
    }

    void resetFrom(Host caller) {
        accepted.stream()
                .filter(line -> line.watcher.host == caller)
                .toList()
                .forEach(line -> end(line, 0, ABRUPT, ABRUPT));
    }

    /** The process lives on. A service router may have led to a pool of proxies, of which each ends in its own way. */
    void breakAll() {
        for (Line line : List.copyOf(accepted)) {
            Close first = line.proxy == Proxy.NONE ? ABRUPT : anyClose();
            end(line, 0, first, line.proxy.rewritesAddresses() ? anyClose() : first);
        }
    }

    private Close anyClose() {
        return dice.nextBoolean() ? ORDERLY : ABRUPT;
    }

    /** A FIN is sent again until it arrives, and a reset only once. */
    private void end(Line line, long delay, Close first, Close second) {
        accepted.remove(line);
        if (network.isCut(host, line.watcher.host)) {
            Close late = second == ORDERLY ? ORDERLY : NONE;
            network.afterHeal(() -> deliver(line, delay, first, late));
        } else {
            deliver(line, delay, first, second);
        }
    }

    private void deliver(Line line, long delay, Close first, Close second) {
        world.after(delay + network.signal(host, line.watcher.host, dice), () -> {
            line.watcher.watched.remove(line.process);
            line.watcher.onEnded.accept(line.process, new LifelineEnd(!line.proxy.rewritesAddresses(), first, second));
        });
    }
}
