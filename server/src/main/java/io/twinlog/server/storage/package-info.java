/** A node's data folder and its two stores, on RocksDB. */
@NullMarked
package io.twinlog.server.storage;

import org.jspecify.annotations.NullMarked;
