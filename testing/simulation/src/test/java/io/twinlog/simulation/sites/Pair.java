package io.twinlog.simulation.sites;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Result;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.node.Node;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.standby.Link;
import io.twinlog.standby.Nodes;
import io.twinlog.standby.Site;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.execute.SiteTables;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.SiteRecord;
import io.twinlog.transactions.state.SiteRecord.Phase;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Two simulated sites of three seats. The east begins as the primary, with a disk table and a memory table. */
final class Pair implements AutoCloseable {
    static final String DISK = "on_disk";
    static final String MEMORY = "in_memory";
    private static final String WEST = "s";

    final SimulatedCluster east;
    final SimulatedCluster west;
    final List<String> news = new ArrayList<>();
    private final List<CompletableFuture<?>> links = new ArrayList<>();

    Pair(long seed) {
        this(SimulatedCluster.start(seed, 3));
    }

    Pair(SimulatedCluster first) {
        east = first;
        west = east.startSite(WEST);
        Twinlog db = at(east);
        await(db.tables().createAsync(definition(TableBuilder.diskTable(DISK)).build()));
        await(db.tables()
                .createAsync(definition(TableBuilder.memoryTable(MEMORY)).build()));
    }

    static Pair atLevel7() {
        return atLevels(1, true, true);
    }

    /** An old site is held at feature level 7. */
    static Pair atLevels(long seed, boolean isEastOld, boolean isWestOld) {
        return new Pair(SimulatedCluster.start(seed, 3, node -> {
            boolean isOld = node.self().name().startsWith(WEST) ? isWestOld : isEastOld;
            return new NodeSettings(
                    isOld ? node.withHighestLevel(FeatureLevel.RELEASE_0_8) : node, EngineSettings.DEFAULT);
        }));
    }

    static TableBuilder definition(TableBuilder table) {
        return table.key("id", STRING).column("count", INT64);
    }

    static CompletableFuture<Result> put(Twinlog db, String table, String id, long count) {
        Steps steps = new Steps();
        steps.put(table, with("id", id).and("count", count));
        return db.runAsync(steps);
    }

    /** -1 if there is no such row. */
    long staleCount(Twinlog db, String table, String id) {
        return await(db.staleReads().getAsync(table, with("id", id)))
                .map(row -> row.getLong("count"))
                .orElse(-1L);
    }

    <T> T await(CompletableFuture<T> call) {
        return east.await(call);
    }

    Twinlog at(SimulatedCluster site) {
        return Twinlog.options(site.firstAddresses()).connect(east.newProcess());
    }

    Twinlog atBoth() {
        return Twinlog.options(Stream.concat(east.firstAddresses().stream(), west.firstAddresses().stream())
                        .toList())
                .connect(east.newProcess());
    }

    Site site(SimulatedCluster site) {
        return new Site(at(site));
    }

    SimulatedCluster otherThan(SimulatedCluster site) {
        return site.equals(east) ? west : east;
    }

    /** Returns the link's process. */
    SimulatedClient follow() {
        await(Sites.start(site(west), site(east), false));
        SimulatedClient link = startLink();
        awaitPhase(west, Phase.FOLLOWING);
        return link;
    }

    SimulatedClient startLink() {
        return startLink(nodes -> nodes);
    }

    SimulatedClient startLink(UnaryOperator<Nodes> adjust) {
        SimulatedClient process = east.newProcess();
        Twinlog toEast = Twinlog.options(east.firstAddresses()).connect(process);
        Twinlog toWest = Twinlog.options(west.firstAddresses()).connect(process);
        Nodes nodes = new SimulatedNodes(db -> db.siteId() == toEast.siteId() ? east : west);
        links.add(new Link(new Site(toEast), new Site(toWest), adjust.apply(nodes), news::add).run());
        return process;
    }

    SiteView switchTo(SimulatedCluster site) {
        return await(Sites.switchTo(site(site), site(otherThan(site))));
    }

    SiteRecord recordOf(SimulatedCluster site) {
        SimulatedNode leader = site.awaitLeader();
        return leader.node().disk().site(leader.node().cluster().clusterId());
    }

    void awaitPhase(SimulatedCluster site, Phase phase) {
        site.await("the site is " + phase + " after " + news, () -> {
            SiteRecord record = recordOf(site);
            return record.phase() == phase
                    && (phase != Phase.FOLLOWING || record.progress().currentAtMillis() > 0);
        });
    }

    /** For sites at rest. It compares the stored rows, with the entries of indexes. */
    void awaitSameTables() {
        east.await("the last commits are in the stores", () -> isSettled(east) && isSettled(west));
        east.await(
                "both sites have the same tables after " + news,
                () -> tablesOf(east).equals(tablesOf(west)) && rowsOf(east).equals(rowsOf(west)));
    }

    private static boolean isSettled(SimulatedCluster site) {
        Node node = site.awaitLeader().node();
        return node.disk().writtenThrough() >= node.engine().memory().publishedDiskIndex();
    }

    private static List<Table> tablesOf(SimulatedCluster site) {
        return site.awaitLeader().node().disk().schema().tables();
    }

    private static Map<String, String> rowsOf(SimulatedCluster site) {
        SimulatedNode leader = site.awaitLeader();
        Schema schema = leader.node().disk().schema();
        Map<String, String> rows = new TreeMap<>();
        for (TableRef table : SiteTables.sharedIn(schema)) {
            leader.tableDisk()
                    .rows()
                    .subMap(DiskKeys.tableStart(table.id()), DiskKeys.tableStart(table.id() + 1))
                    .forEach((key, value) -> rows.put(
                            HexFormat.of().formatHex(key), HexFormat.of().formatHex(value)));
        }
        return rows;
    }

    @Override
    public void close() {
        east.close();
        west.close();
        links.forEach(link -> assertThat(link).as("a link").isNotCompletedExceptionally());
    }
}
