/** What an operator sees of a node and orders it to do: status, metrics, locks, leases and seats. */
@NullMarked
package io.twinlog.server.admin;

import org.jspecify.annotations.NullMarked;
