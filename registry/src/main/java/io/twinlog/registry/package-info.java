/** Gives each client ID to one connection in a cluster of brokers. Start at {@link io.twinlog.registry.Registry}. */
@NullMarked
package io.twinlog.registry;

import org.jspecify.annotations.NullMarked;
