/** A private network whose links can be cut silently, made of Linux namespaces. */
@NullMarked
package io.twinlog.faults.network;

import org.jspecify.annotations.NullMarked;
