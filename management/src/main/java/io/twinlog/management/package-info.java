/**
 * The operations on brokers' users, permissions, limits and devices. Each serves an HTTP route and a command, and keeps a credential with
 * a mandate to its tenant. Begin with {@link io.twinlog.management.Scope}.
 */
@NullMarked
package io.twinlog.management;

import org.jspecify.annotations.NullMarked;
