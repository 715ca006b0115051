/** MQTT users and cluster-wide client IDs for Apache Artemis. Start at {@link io.twinlog.artemis.TwinlogPlugin}. */
@NullMarked
package io.twinlog.artemis;

import org.jspecify.annotations.NullMarked;
