package io.twinlog.node;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.node.leader.EngineSettings;

/** All that a node is told at its start. */
public record NodeSettings(ClusterSettings cluster, EngineSettings engine) {}
