/** What an operator sees of a node and orders it to do: status, metrics, locks, leases, seats and backups. */
@NullMarked
package io.twinlog.server.admin;

import org.jspecify.annotations.NullMarked;
