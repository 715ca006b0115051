package io.twinlog.faults.stage;

import io.twinlog.faults.network.PrivateNetwork;
import io.twinlog.faults.report.Chronicle;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cuts links between nodes, and between nodes and clients. A cut is silent; a firewall or a dead proxy is not. */
public final class Links {
    public static final List<String> CLIENTS = List.of(PrivateNetwork.CLIENTS);

    private final @Nullable PrivateNetwork network;
    private final Chronicle chronicle;
    private boolean cut;

    Links(@Nullable PrivateNetwork network, Chronicle chronicle) {
        this.network = network;
        this.chronicle = chronicle;
    }

    public boolean canCut() {
        return network != null;
    }

    public void cutOneWay(List<String> senders, List<String> receivers) {
        chronicle.fault("cut " + String.join(" ", senders) + " -> " + String.join(" ", receivers));
        drop(senders, receivers);
    }

    public void cut(List<String> side, List<String> otherSide) {
        chronicle.fault("cut " + String.join(" ", side) + " <-> " + String.join(" ", otherSide));
        drop(side, otherSide);
        drop(otherSide, side);
    }

    private void drop(List<String> senders, List<String> receivers) {
        disturbed().cut(senders, receivers);
    }

    public void reject(List<String> callers, List<String> called) {
        chronicle.fault("reject " + String.join(" ", callers) + " -> " + String.join(" ", called));
        disturbed().middleboxes().reject(callers, called);
    }

    public void delay(String node, int millis) {
        chronicle.fault("delay what " + node + " sends by " + millis + " ms");
        disturbed().poorLinks().delay(node, millis);
    }

    public void lose(String node, int percent) {
        chronicle.fault("lose " + percent + "% of what " + node + " sends");
        disturbed().middleboxes().lose(node, percent);
    }

    public void dropFullPackets(String node) {
        chronicle.fault("drop the full packets that " + node + " is sent");
        disturbed().middleboxes().dropFullPackets(node);
    }

    public void narrow(String node, int megabits) {
        chronicle.fault("narrow the link of " + node + " to " + megabits + " Mbit/s");
        disturbed().poorLinks().narrow(node, megabits);
    }

    public void startProxy(String node) {
        chronicle.fault("put a proxy in front of " + node);
        disturbed().middleboxes().startProxy(node);
    }

    public void killProxies() {
        chronicle.fault("kill the proxies");
        disturbed().middleboxes().killProxies();
    }

    public void moveToNewAddress(String node) {
        chronicle.fault("move " + node + " to a new address");
        disturbed().moveToNewAddress(node);
    }

    private PrivateNetwork disturbed() {
        cut = true;
        return Objects.requireNonNull(network, "links on loopback cannot be cut");
    }

    public void heal() {
        if (network != null && cut) {
            chronicle.fault("heal the network");
            network.heal();
            cut = false;
        }
    }
}
