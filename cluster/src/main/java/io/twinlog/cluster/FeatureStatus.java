package io.twinlog.cluster;

import java.util.List;

/**
 * The feature level as one node sees it.
 *
 * @param level the cluster's
 * @param highest the highest that this node can follow
 * @param heldBackBy the nodes that keep the level below this node's highest, because they are older or silent
 */
public record FeatureStatus(int level, int highest, List<String> heldBackBy) {}
