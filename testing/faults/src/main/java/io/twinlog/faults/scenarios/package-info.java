/** The faults to inject, and what must hold after each. */
@NullMarked
package io.twinlog.faults.scenarios;

import org.jspecify.annotations.NullMarked;
