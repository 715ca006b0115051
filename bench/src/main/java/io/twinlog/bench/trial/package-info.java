/** Runs the wave on a local cluster while something happens to it. */
@NullMarked
package io.twinlog.bench.trial;

import org.jspecify.annotations.NullMarked;
