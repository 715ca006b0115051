/** A clustered MQTT front end. {@link io.twinlog.examples.broker.Registry} holds all of its use of Twinlog. */
@NullMarked
package io.twinlog.examples.broker;

import org.jspecify.annotations.NullMarked;
