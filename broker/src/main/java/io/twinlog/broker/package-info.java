/** The rules that all of a fleet's message brokers share: users, topic permissions, limits on connections and devices. */
@NullMarked
package io.twinlog.broker;

import org.jspecify.annotations.NullMarked;
