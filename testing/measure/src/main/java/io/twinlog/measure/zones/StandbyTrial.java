package io.twinlog.measure.zones;

import static io.twinlog.client.Columns.with;

import io.twinlog.bench.load.Figures;
import io.twinlog.bench.trial.Trial;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.socket.Addresses;
import io.twinlog.launcher.FreePorts;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ColumnType;
import io.twinlog.server.admin.SiteNodes;
import io.twinlog.standby.Link;
import io.twinlog.standby.Site;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.state.SiteRecord;
import io.twinlog.zones.Zones;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A standby follows the wave from 100 ms away. The lag is the time from a write's answer until the standby shows it. */
public final class StandbyTrial {
    public static final String OPTIONS = "--nodes 3 --seconds 20 --rate 20000 --disk-rate 20000 --change-skew 0";

    private static final Duration ROUND_TRIP = Duration.ofMillis(100);
    private static final Duration BETWEEN_PROBES = Duration.ofMillis(37);
    private static final String PROBES = "standby_probes";

    private StandbyTrial() {}

    public static Figures measure(Trial trial) {
        var _ = trial.wave();
        try (LocalCluster second = LocalCluster.up(
                        trial.cluster.folder().resolve("standby"),
                        trial.cluster.nodes().size());
                Relay relay = new Relay(new Zones(2, ROUND_TRIP.toNanos(), 0), 1);
                Twinlog near = trial.client().connect();
                Twinlog far = connectThrough(relay, trial.cluster);
                Twinlog standby = second.client().connect();
                Twinlog reader = second.client().connect()) {
            near.tables().create(TableBuilder.diskTable(PROBES).key("id", ColumnType.INT64));
            Site site = new Site(standby);
            var _ = Sites.start(site, new Site(far), false).join();
            long beganNanos = System.nanoTime();
            var _ = new Link(site, new Site(far), new SiteNodes(), trial.progress).run();
            trial.noteMillis(
                    "copyMs",
                    beganNanos,
                    trial.await("the first copy", () -> site.look().join().is(SiteRecord.Phase.FOLLOWING)));
            return trial.during(Duration.ofSeconds(2), () -> probe(trial, near, reader));
        }
    }

    private static Twinlog connectThrough(Relay relay, LocalCluster cluster) {
        Map<String, String> entrances = new HashMap<>();
        int port = FreePorts.find(cluster.nodes().size());
        for (String seat : cluster.seatAddresses()) {
            InetSocketAddress entrance = new InetSocketAddress(InetAddress.getLoopbackAddress(), port++);
            relay.open(
                    entrance,
                    0,
                    new InetSocketAddress(
                            entrance.getAddress(), Addresses.parse(seat).getPort()),
                    1);
            entrances.put(seat, "127.0.0.1:" + entrance.getPort());
        }
        return cluster.client()
                .connect(ZoneNetwork.redirecting(null, address -> entrances.getOrDefault(address, address)));
    }

    /** Probes leave on a schedule, so a stall counts for as many as it holds up. */
    private static void probe(Trial trial, Twinlog primary, Twinlog standby) {
        List<CompletableFuture<Long>> probes = new ArrayList<>();
        while (probes.size() < trial.run.length().dividedBy(BETWEEN_PROBES)) {
            long id = probes.size();
            probes.add(
                    CompletableFuture.supplyAsync(() -> lagMillis(primary, standby, id), Thread::startVirtualThread));
            Waiting.sleep(BETWEEN_PROBES);
        }
        List<Long> lags = probes.stream().map(CompletableFuture::join).sorted().toList();
        trial.note("lagP50Ms", (double) lags.get(lags.size() / 2));
        trial.note("lagP99Ms", (double) lags.get(lags.size() * 99 / 100));
        trial.note("lagMaxMs", (double) lags.getLast());
    }

    private static long lagMillis(Twinlog primary, Twinlog standby, long id) {
        primary.put(PROBES, with("id", id));
        long answeredNanos = System.nanoTime();
        if (!Waiting.until(
                () -> standby.staleReads().get(PROBES, with("id", id)).isPresent(), Duration.ofMinutes(1))) {
            throw new IllegalStateException("the standby is over a minute behind");
        }
        return Duration.ofNanos(System.nanoTime() - answeredNanos).toMillis();
    }
}
