/**
 * A pair of sites, worked through one client of each. {@code Sites} has an operator's orders, and {@code Link} keeps the standby
 * following. They use only the clients' clocks and threads, so they run in the simulator.
 */
@NullMarked
package io.twinlog.standby;

import org.jspecify.annotations.NullMarked;
