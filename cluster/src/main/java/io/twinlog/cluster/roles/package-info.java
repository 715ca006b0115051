/**
 * Joins the two logs into a node. A {@code Cluster} is a {@code SeatedNode} or a {@code ReadReplica}. {@code Gossip} tells
 * the others how it stands. A leader's duties are {@code HandOvers}, and the {@code Steward} of the roster.
 */
@NullMarked
package io.twinlog.cluster.roles;

import org.jspecify.annotations.NullMarked;
