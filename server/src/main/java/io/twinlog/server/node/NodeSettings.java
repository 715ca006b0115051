package io.twinlog.server.node;

import io.twinlog.server.cluster.ClusterSettings;
import io.twinlog.server.manager.EngineSettings;

/** All that a node is told at its start. */
public record NodeSettings(ClusterSettings cluster, EngineSettings engine) {}
