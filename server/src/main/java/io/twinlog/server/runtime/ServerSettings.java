package io.twinlog.server.runtime;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.node.leader.ChangeRetention;
import io.twinlog.server.security.RootHashes;
import io.twinlog.server.security.Tls;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node, checked.
 *
 * @param data null on a read replica
 * @param http null if the node serves no HTTP
 * @param workers zero to run calls on the loop's thread
 * @param rootHashes null if clients need no credentials
 */
public record ServerSettings(
        ClusterSettings cluster,
        @Nullable Path data,
        InetSocketAddress listen,
        @Nullable InetSocketAddress http,
        MemoryBudget memory,
        ChangeRetention changeRetention,
        int maxClients,
        int workers,
        @Nullable Tls tls,
        @Nullable RootHashes rootHashes) {}
