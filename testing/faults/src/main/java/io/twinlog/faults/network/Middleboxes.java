package io.twinlog.faults.network;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Firewalls and proxies between the nodes of a private network, made with nft and socat. Clients pass them by, apart from loss. */
public final class Middleboxes {
    private static final int PROXY_PORT = 7500;

    private final PrivateNetwork network;
    private final Set<String> hostsWithRules = new HashSet<>();
    private final List<Process> proxies = new ArrayList<>();

    Middleboxes(PrivateNetwork network) {
        this.network = network;
    }

    /** Answers with a reset whatever the callers send to the others' seats, on new connections and on open ones. */
    public void reject(Collection<String> callers, Collection<String> called) {
        String sources = callers.stream().map(network::addressOf).collect(Collectors.joining(", "));
        called.forEach(node -> addRule(
                node,
                "filter",
                "input",
                "ip saddr { %s } tcp dport %d reject with tcp reset".formatted(sources, PrivateNetwork.SEAT_PORT)));
    }

    /** Drops this share of what the node sends, where it arrives: a sender would be told of a drop on its own host. */
    public void lose(String node, int percent) {
        network.hosts()
                .forEach(host -> addRule(
                        host,
                        "filter",
                        "input",
                        "ether saddr %s numgen random mod 100 < %d drop"
                                .formatted(network.hardwareAddressOf(node), percent)));
    }

    /** Drops what the node is sent in packets of over 1,400 bytes, and tells nobody. */
    public void dropFullPackets(String node) {
        addRule(node, "filter", "input", "iifname != lo meta length > 1400 drop");
    }

    /** Sends the other nodes' new connections to this one through a proxy. */
    public void startProxy(String node) {
        proxies.add(Commands.start(
                network.prefixFor(node),
                List.of(
                        "socat",
                        "TCP-LISTEN:" + PROXY_PORT + ",fork,reuseaddr,nodelay,backlog=128",
                        "TCP4:" + network.seatOf(node) + ",nodelay")));
        addRule(
                node,
                "nat",
                "prerouting",
                "ip saddr != %s tcp dport %d redirect to %d"
                        .formatted(network.addressOf(PrivateNetwork.CLIENTS), PrivateNetwork.SEAT_PORT, PROXY_PORT));
    }

    /** Their kernels close the connections that they carried, and refuse new ones. */
    public void killProxies() {
        for (Process proxy : proxies) {
            List<ProcessHandle> forks = proxy.descendants().toList();
            proxy.destroyForcibly();
            forks.forEach(ProcessHandle::destroyForcibly);
        }
        proxies.clear();
    }

    void removeAll() {
        hostsWithRules.forEach(node -> nft(node, List.of("delete table ip faults")));
        hostsWithRules.clear();
        killProxies();
    }

    private void addRule(String node, String type, String hook, String rule) {
        nft(
                node,
                List.of(
                        "add table ip faults",
                        "add chain ip faults %s { type %s hook %s priority 0; }".formatted(hook, type, hook),
                        "add rule ip faults " + hook + " " + rule));
        hostsWithRules.add(node);
    }

    private void nft(String node, List<String> lines) {
        Commands.run(network.prefixFor(node), List.of("nft", "-f", "-"), lines);
    }
}
