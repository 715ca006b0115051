/**
 * Operations that other modules add to a node, such as those on the brokers' users and devices. Each is written once, against a Java
 * client, and serves an HTTP route and a command. The node knows their names and routes, and nothing of their tables.
 */
@NullMarked
package io.twinlog.server.services;

import org.jspecify.annotations.NullMarked;
