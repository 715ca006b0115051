package io.twinlog.launcher.command;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.node.leader.ChangeRetention;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.server.runtime.ServerSettings;
import io.twinlog.server.runtime.SettingsBuilder;
import io.twinlog.server.transport.WorkerThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of {@code twinlog server}. */
final class ServerOptions {
    @Option(
            names = SettingsFile.OPTION,
            paramLabel = "FILE",
            preprocessor = SettingsFile.class,
            description = "Read settings from lines of NAME = VALUE, with these flags' names. Give none twice.")
    @Nullable
    Path settingsFile;

    @Option(names = "--name", paramLabel = "SEAT", required = true, description = "This node's seat.")
    private String name = "";

    @Option(names = "--data", paramLabel = "DIR", description = "This node's data folder, made if there is none.")
    private @Nullable Path data;

    @Option(
            names = "--seats",
            paramLabel = "n1=HOST:PORT,...",
            required = true,
            description = "The seats to found a cluster with, or to ask for it.")
    private String seats = "";

    @Option(names = "--http", paramLabel = "HOST:PORT", required = true, description = "Where to serve HTTP.")
    private String http = "";

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Where to listen for nodes and clients. Default: the seat's address.")
    private @Nullable String listen;

    @Option(
            names = "--replica",
            paramLabel = "HOST:PORT",
            description = "Be a read replica that others reach at this address. It has no seat and no data folder.")
    private @Nullable String replica;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            description =
                    "What the whole process may use. Give every node the same. Default: 2g, or less if the container or machine has less.")
    private @Nullable String memory;

    @Option(
            names = "--max-clients",
            paramLabel = "N",
            description = "Client connections that it accepts. Default: ${DEFAULT-VALUE}.")
    private int maxClients = SettingsBuilder.DEFAULT_MAX_CLIENTS;

    @Option(
            names = "--workers",
            paramLabel = "N",
            description =
                    "The most threads that run calls beside the loop. Default: one fewer than the cores, and at most 12.")
    private int workers = WorkerThreads.countForThisMachine();

    @Option(
            names = "--change-log-hours",
            paramLabel = "N",
            description =
                    "How far back a watch of disk tables, or a continuous backup, can resume. Default: ${DEFAULT-VALUE}.")
    private long changeLogHours = ChangeRetention.DEFAULT.time().toHours();

    @Option(
            names = "--change-log-size",
            paramLabel = "SIZE",
            description = "The most disk commits to keep for that. Default: 1g.")
    private @Nullable String changeLogSize;

    @Option(
            names = "--rack",
            paramLabel = "NAME",
            description = "The rack or zone where this node stands, so that few bytes cross between them.")
    private String rack = "";

    @Option(
            names = "--delivery",
            paramLabel = "HOW",
            description = "How a leader sends the memory log: direct, rotating, or auto to choose by load."
                    + " compressed is auto with fewer bytes between racks."
                    + " Default: auto, or direct on loopback.")
    private @Nullable String delivery;

    @Option(names = "--tls-cert", paramLabel = "FILE", description = "This node's certificate, from 'twinlog certs'.")
    private @Nullable Path certificate;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "This node's private key.")
    private @Nullable Path key;

    @Option(names = "--tls-ca", paramLabel = "FILE", description = "The certificate that signed every node's.")
    private @Nullable Path authority;

    @Option(
            names = "--root-hash",
            paramLabel = "FILE",
            description = "The hash of the root token, from 'twinlog certs'. With it, every client needs a credential.")
    private @Nullable Path rootHash;

    @Option(
            names = "--insecure",
            description = "Listen beyond loopback without TLS and credentials. Whoever can connect can do anything.")
    private boolean insecure;

    @Option(
            names = "--disk-restored",
            description =
                    "The data folder is an old copy of this node's. It is rebuilt from the others. If most are old, the newest wins.")
    private boolean diskRestored;

    @Mixin
    private EpochAboveOption epochAbove = new EpochAboveOption();

    @Option(
            names = "--trust-disks",
            description =
                    "Let any majority of restarted nodes go on without the absent seats. A data folder that is put"
                            + " back without --disk-restored can then lose commits. Set it on every seat.")
    private boolean trustDisks;

    @Option(
            names = "--silence-ms",
            paramLabel = "N",
            description = "How long a leader may be silent before it is replaced. Default: ${DEFAULT-VALUE}.")
    private long silenceMs = ClusterSettings.Timing.DEFAULT.silence().toMillis();

    @Option(
            names = "--lost-after-silence-ms",
            paramLabel = "N",
            description = "With no memory leader, a seat that is silent this long is lost. This can empty memory tables"
                    + " that are only cut off. Default: 0, never.")
    private long lostAfterSilenceMs;

    @Option(
            names = "--drain-ms",
            paramLabel = "N",
            description =
                    "After SIGTERM, how long to serve on while HTTP requests keep coming. Default: ${DEFAULT-VALUE}.")
    private int drainMs = 7000;

    @Option(
            names = "--max-feature-level",
            paramLabel = "N",
            description = "Keep the cluster's feature level from rising above this, so that an upgrade can be undone.")
    private int maxFeatureLevel = FeatureLevel.HIGHEST;

    // For tests, which need logs that are soon outrun.
    @Option(names = "--memory-log", hidden = true)
    private @Nullable String memoryLog;

    @Option(names = "--disk-log", hidden = true)
    private @Nullable String diskLog;

    Duration drain() {
        return Duration.ofMillis(drainMs);
    }

    /** Throws {@link IllegalArgumentException} with the name of any flag that is wrong. */
    boolean hasDataFolder() {
        return data != null;
    }

    ServerSettings toSettings() throws IOException {
        if (drainMs < 0) {
            throw new IllegalArgumentException("--drain-ms must not be negative");
        }
        return new SettingsBuilder(name, seats)
                .data(data)
                .http(http)
                .listen(listen)
                .replica(replica)
                .memory(memory)
                .maxClients(maxClients)
                .workers(workers)
                .changeLog(changeLogHours, changeLogSize)
                .rack(rack)
                .delivery(delivery)
                .rootHash(rootHash)
                .insecure(insecure)
                .diskRestored(diskRestored)
                .epochAbove(epochAbove.value())
                .trustDisks(trustDisks)
                .silenceMs(silenceMs)
                .lostAfterSilenceMs(lostAfterSilenceMs)
                .maxFeatureLevel(maxFeatureLevel)
                .tls(certificate, key, authority)
                .logSizes(memoryLog, diskLog)
                .build();
    }
}
