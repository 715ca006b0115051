/**
 * All that a node needs from outside itself. The runtime implements these with sockets and RocksDB, and the simulator
 * with fakes. No call blocks. The stores and the peer network are called on the node's loop thread, and call back on
 * it. A client's connection is used on its worker's thread, and the clock and the authenticator on any.
 */
@NullMarked
package io.twinlog.ports;

import org.jspecify.annotations.NullMarked;
