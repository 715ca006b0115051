/**
 * What nodes tell each other and enter in the disk log, and its encoding: {@code PeerMessage}, {@code Report} and the
 * {@code Roster}.
 */
@NullMarked
package io.twinlog.cluster.messages;

import org.jspecify.annotations.NullMarked;
