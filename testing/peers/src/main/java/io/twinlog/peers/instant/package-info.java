/** Times the load driver and the client library by themselves, against a stand-in that answers at once. */
@NullMarked
package io.twinlog.peers.instant;

import org.jspecify.annotations.NullMarked;
