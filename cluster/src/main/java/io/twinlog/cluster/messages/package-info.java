/**
 * What nodes tell each other and enter in the disk log, and its encoding: {@code PeerMessage}, {@code NodeReport} and the
 * {@code ClusterConfig}.
 */
@NullMarked
package io.twinlog.cluster.messages;

import org.jspecify.annotations.NullMarked;
