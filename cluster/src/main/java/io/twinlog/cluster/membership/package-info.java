/**
 * What a node knows of the others, in its {@code ClusterContext} and each {@code Peer}; the {@code LossEvidence} of their
 * deaths; and a {@code RaftGroup}, which is one Raft log among them.
 */
@NullMarked
package io.twinlog.cluster.membership;

import org.jspecify.annotations.NullMarked;
