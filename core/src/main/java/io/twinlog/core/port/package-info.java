/** All that a node needs from outside itself. The runtime implements these with sockets and RocksDB, and the simulator with fakes. Every call, and every callback, happens on the node's loop thread and never blocks. */
@NullMarked
package io.twinlog.core.port;

import org.jspecify.annotations.NullMarked;
