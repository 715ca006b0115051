/**
 * Joins the two logs into a node. A {@code Cluster} is a {@code SeatedNode} or a {@code ReadReplica}. {@code Gossip} tells
 * the others how it stands. A leader's duties are {@code LeadershipTransfer}, and the {@code Reconfigurator} of the configuration.
 */
@NullMarked
package io.twinlog.cluster.roles;

import org.jspecify.annotations.NullMarked;
