/** Users of the agent, watches, backups and other features, which run beside any scenario and record what they are told. */
@NullMarked
package io.twinlog.faults.recorders;

import org.jspecify.annotations.NullMarked;
