package io.twinlog.core.node;

import io.twinlog.core.cluster.ClusterSettings;
import io.twinlog.core.manager.EngineSettings;

/** All that a node is told at its start. */
public record NodeSettings(ClusterSettings cluster, EngineSettings engine) {}
